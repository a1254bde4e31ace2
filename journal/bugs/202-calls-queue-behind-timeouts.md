# While hosts are silent, a Ranker's calls wait out each other's timeouts

**Fixed.** Found by a model that tested the adapters. With a timeout of 3 s and 16 threads, a call took 51 s.

**Cause.** Each overdue call made its own refresh, under one lock.

**Fix.** Overdue calls wait for one refresh on another thread, each for at most the timeout.

**Test.** `test_calls_do_not_wait_out_each_others_timeouts`.

**Cost.** A copy's first call raises if its load takes longer than the timeout. The load goes on.
