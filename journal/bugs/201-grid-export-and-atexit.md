# Sharding by grid is accepted untested, a loaded export keeps old towers, and an error in atexit keeps status 0

**Fixed in part.** Found by a model that read the documents and the code. The manual admitted all three.

**Cause.** TorchRec cannot build a grid on the CPU, so no test has one. An export holds its weights. Python ignores what `atexit` raises.

**Fix.** `attach` refuses `grid_shard`. The other two are open. `table_row_wise` is untested for the same reason, and stays accepted, since the default planner picks it.

**Test.** `test_sharding_by_grid_is_refused`; the expected failures `test_a_close_that_fails_in_atexit_fails_the_program` and `test_an_export_outside_a_ranker_follows_its_trainer_or_raises`.

**Cost.** Plans with a grid need another constraint.
