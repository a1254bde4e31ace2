# 1251: Threads under autocast got `ValueError` after refreshes

**Fixed.** A model that tested the adapters found it: 22 of 14,262 calls raised.

**Cause.** All threads share autocast's cache of cast weights. A traced call read another thread's cast, and took it for a stale cache.

**Fix.** A traced call runs with that cache off, also inside `torch.autocast` as a decorator, which would switch it on again. Other calls keep it.

Three rarer errors were filed under this number:

- `attach` broke another thread's tuple. That had been fixed already, also for a tuple that holds the module, as `test_the_search_for_fsdps_records_breaks_no_tuple_that_another_thread_is_making` shows. A `Ranker` had [the same mistake](1900-first-call-breaks-a-tuple.md).
- The mirror's hook came and went while another thread compiled. `e592a0de` had fixed that, with `test_the_hooks_stand_still_while_another_thread_compiles`.
- [Threads compiled one graph many times](1901-threads-compile-one-graph-many-times.md).

**Test.** `test_a_traced_call_may_follow_a_call_that_is_still_under_autocast` raised before the fix.
