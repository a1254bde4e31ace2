# A sharded mirror of only a tower neither publishes nor raises

**Fixed.** Found by a model that tested the adapters. Hosts served the first tower through 635 steps with no blocks.

**Cause.** Only mirrored kernels woke the watchdog.

**Fix.** The towers' gradients wake it too.

**Test.** `test_a_tower_that_is_trained_with_no_blocks_raises_though_no_table_is_mirrored`.

**Cost.** A Python hook for each of the towers' parameters in each backward pass, on rank 0.
