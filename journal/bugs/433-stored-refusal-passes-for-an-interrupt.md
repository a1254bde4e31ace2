# A Python trainer could spin for ever on a refused batch

**Fixed.** Found by a model that tested the adapters: a handler of SIGTERM waited for the fenced batch that the main thread was waiting for, and the process never ended.

**Cause.** The fix of 231 told a part's own error from an interrupt by its traceback. The stored error had been raised in the handler, so it looked like an interrupt each time, and the wait began again.

**Fix.** The wait raises none of the part's errors, so nothing has to be told apart.

**Test.** `test_a_refusal_that_a_handler_has_met_is_raised_again_by_the_next_wait`.
