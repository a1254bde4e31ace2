# One rank's shard of a tower was published for the whole

**How it showed.** A model was wrapped in `FullyShardedDataParallel` on two ranks, and its child `model.tower` was mirrored. `close` succeeded with 74 of 113 weights at the origin, or only BatchNorm's statistics.
The table's tower was overwritten, and `load_dense` refused it.

**Found by.** A tester of the clients.

**Cause.** Inside that wrapper a module has plain, flattened tensors, or none. The check looked only at the tensors' types, and its test gave the wrapper itself.

**Fix.** A module with any part that FSDP has marked as its own is refused.

**Test.** `test_a_tower_inside_a_model_that_fsdp_shards_is_refused`.

**Cost.** It is refused with `NO_SHARD` too, where it would be whole.
