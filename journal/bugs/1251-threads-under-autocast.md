# 1251: Threads under autocast got `ValueError` after refreshes

**Fixed.** A model that tested the adapters found it: 22 of 14,262 calls raised.

**Cause.** All threads share autocast's cache of cast weights. A traced call read another thread's cast, and took it for a stale cache.

**Fix.** A traced call runs with that cache off, also inside `torch.autocast` as a decorator, which would switch it on again. Other calls keep it. The rarer errors while one thread attaches or compiles, which were filed under this number, were not worked on.

**Test.** `test_a_traced_call_may_follow_a_call_that_is_still_under_autocast` raised before the fix.
