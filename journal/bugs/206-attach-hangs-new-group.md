# Attaching on one replica hangs the trainer's next new_group

**Fixed.** Found by a model that tested the adapters. Both ranks waited until PyTorch's timeout.

**Cause.** The mirror's Gloo group advanced the count by which PyTorch names groups, on some ranks only.

**Fix.** That group is not counted. The three small cases:

- Ranks meet at a barrier before they exchange columns. A flush waits there only for its timeout, and the next call resumes the same barrier.
- The global forward hook comes and goes only under PyTorch's lock for compiling. The error itself was not reproduced: adding the hook while the backend ran raised nothing.
- The search of the heap keeps only types, within one call that no other thread can interrupt.

The reads of the origin also run where no signal reaches them, as the clients' other calls do.

**Test.** `test_a_mirror_on_one_replica_lets_the_trainer_make_more_groups`, `test_a_flush_of_columns_on_only_one_rank_ends_with_its_timeout`, `test_the_hooks_stand_still_while_another_thread_compiles`, `test_the_search_for_fsdps_records_breaks_no_tuple_that_another_thread_is_making`.

**Cost.** A private counter and a private lock of PyTorch. One more small collective for each block with tables by column. A step may wait for another thread's compilation.
