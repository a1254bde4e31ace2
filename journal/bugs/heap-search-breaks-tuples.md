# `attach` could raise `SystemError` in another thread of the trainer

**How it showed.** An embedding was in FSDP's `ignored_states`, and a thread was preparing batches. In 5 calls of `attach` out of 10, that thread's `tuple(...)` raised "bad argument to internal function". With `ignored_modules` it never did.

**Found by** a tester of [the fix for summoned embeddings](embedding-summoned-by-fsdp.md), which caused it.

**Cause.** That fix held a list of all objects, to see whether `gc.freeze` had hidden the module. Python cannot finish a tuple to which anything else refers.

**Fix.** It asks only who refers to the module or to its attributes.

**Tests.** `test_the_search_for_fsdps_records_breaks_no_tuple_that_another_thread_is_making`. `test_a_summoned_embedding_is_refused_though_the_collector_is_frozen` shows that the check still works.

**Cost.** None.

**Later.** A tuple that was being made at that moment and held this very module could still fail. The referrers are now found and dropped within one call of `list`, and the first test has such a tuple.

**Tried against the fix.** An embedding in `ignored_states`, attached after a collection, and one in `ignored_modules` were still mirrored exactly.
