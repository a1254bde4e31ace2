# 1782: An empty list of errors, or a lazy client, had every call traced

**Fixed for these two.** New in `f0ae429d`. A model that tested that commit measured it.

**How it showed.** A model kept its first ten errors in a global list, or made a client at its first alert. While all went well, every call was traced and searched, and none was compiled. `bbf1eae2` traced one call for each refresh.

**Cause.** Calls are traced while a variable that the code writes and reads is empty.

**Fix.** [A test of its length is no read](1781-metrics-are-refused-as-caches.md). And a function with no arguments and no closure, which does not name `torch`, has nothing to cache.

**Still open.** Any other such variable costs that tracing until it is filled, as the manual and the log say.

**Test.** Both cases of `test_an_empty_variable_that_can_be_no_cache_costs_no_lasting_trace` failed before.
