# `load_dense` refused a tower that was trained with `checkpoint_wrapper`

**How it showed.** The trainer's and the ranker's `state_dict` had the same names, and `load_dense` said that they differed.

**Found by.** A tester of the clients.

**Cause.** The wrapper adds a level to its module's names, and hides it only in `state_dict`.

**Fix.** That level does not count in a layout's digest, like those of `torch.compile` and `DistributedDataParallel`.

**Test.** `test_a_ranker_need_not_checkpoint_activations_as_its_trainer_does`.

**Cost.** Such a tower has a new digest. If an earlier release has mirrored it, it needs a new table, and the mirror says so. A tester confirmed that this stops a trainer and a ranker that both have the wrapper, and had worked.
