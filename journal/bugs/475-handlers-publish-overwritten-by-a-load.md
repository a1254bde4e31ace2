# A signal handler's publish was overwritten by the bulk batch that it interrupted

**Fixed.** Found by a model that tested the fixes: all 10 of the handler's rows ended with the bulk batch's values.

**Cause.** The fix of [440](440-handlers-publish-overwritten.md) orders what is being queued. Since that of 256 a bulk batch is queued a part at a time, and a handler ran between two.

**Fix.** The batch stops, with an error, before a part that has a row which the handler has published.

**Not chosen.** Having the handler wait for the whole batch, which can take minutes longer than a process has after SIGTERM.

**Test.** `test_the_rest_of_a_bulk_batch_does_not_land_over_a_handlers_publish`.
