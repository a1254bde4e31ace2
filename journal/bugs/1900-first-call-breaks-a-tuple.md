# 1900: A Ranker's first call could raise `SystemError` in another thread

**Fixed.** A model found it by looking elsewhere for [the mistake that `attach` had made](heap-search-breaks-tuples.md).

**How it showed.** Another thread's `tuple(...)` raised "bad argument to internal function".

**Cause.** The search for constants held a list of all objects while Python ran, and Python cannot finish a tuple to which anything else refers.

**Fix.** It uses the mirror's search, which finds and drops the objects within one call of `list`.

**Test.** `test_a_first_call_breaks_no_tuple_that_another_thread_is_making` failed without the fix.
