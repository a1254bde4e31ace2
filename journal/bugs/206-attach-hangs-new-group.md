# Attaching on one replica hangs the trainer's next new_group

**Fixed in part.** Found by a model that tested the adapters. Both ranks waited until PyTorch's timeout.

**Cause.** The mirror's Gloo group advanced the count by which PyTorch names groups, on some ranks only.

**Fix.** That group is not counted. Three small cases under this number were not tried: `torch.compile` in another thread while the global hook comes and goes, a `flush` on only one rank with tables by column, and a `SystemError` from the search of the heap.

**Test.** `test_a_mirror_on_one_replica_lets_the_trainer_make_more_groups`; the expected failure `test_a_flush_of_columns_on_only_one_rank_ends_with_its_timeout`. The two races have no test.

**Cost.** It uses a private counter of PyTorch.
