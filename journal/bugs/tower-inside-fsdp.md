# One rank's shard of a tower was published for the whole

**How it showed.** A model was wrapped in `FullyShardedDataParallel` on two ranks, and its child `model.tower` was mirrored. `close` succeeded with 74 of 113 weights at the origin, or only BatchNorm's statistics.
The table's tower was overwritten, and `load_dense` refused it.

**Found by.** A tester of the clients.

**Cause.** Inside that wrapper a module has plain, flattened tensors, or none. The check looked only at the tensors' types, and its test gave the wrapper itself.

**Fix.** A module is refused if FSDP has flattened any of its parameters, or manages it without `use_orig_params`.
At first any mark of FSDP's counted, and a tester of the fix showed that this refused whole copies and ignored parameters too.

**Tests.** `test_a_tower_inside_a_model_that_fsdp_shards_is_refused`, `test_a_tower_whose_parameters_fsdp_ignores_is_mirrored`.

**Cost.** Some whole towers are refused too: with `NO_SHARD`, and, without `use_orig_params`, a deep copy or one in `ignored_states`.
