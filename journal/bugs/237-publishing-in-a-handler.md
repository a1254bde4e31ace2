# A Python publisher deadlocked in a signal's handler

**Fixed.** Found by a model that tested the clients: 13 of 149 last publishes waited out their timeout.

**Cause.** The handler ran while its own thread held a lane's lock, which the sending threads need.

**Fix.** A batch is queued on the sheltered thread of [233](233-interrupted-lookups.md).

**Cost.** One hand-over for each batch from the main thread.

**Test.** `test_a_handler_can_publish_wherever_it_interrupts_a_submit`.
