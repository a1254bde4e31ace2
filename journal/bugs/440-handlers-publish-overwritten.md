# A signal handler's publish was overwritten by the batch that it interrupted

**Fixed.** Found by a model that tested the adapters: in 13 of 30 tries hosts ended with the earlier rows, though the handler's were acknowledged. It is now 0 of 30.

**Cause.** Since the fix of 237 another thread packs the main thread's batch. The handler's small batch got a second thread, and the lower sequence.

**Fix.** A publisher queues the main thread's batches one after another.

**Cost.** A handler's publish waits until the interrupted batch is queued.

**Test.** `test_a_handlers_publish_follows_the_batch_that_it_interrupted`.
