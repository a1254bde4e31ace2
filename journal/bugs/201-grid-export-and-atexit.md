# Sharding by grid is accepted untested, a loaded export keeps old towers, and an error in atexit keeps status 0

**Fixed.** Found by a model that read the documents and the code. The manual admitted all three.

**Cause.** TorchRec cannot build a grid on the CPU, so no test has one. An export holds its weights. Python ignores what `atexit` raises.

**Fix.** `attach` refuses `grid_shard`. `table_row_wise` does run on the CPU, so bags that are sharded so are now compared with their trainer, as is the default planner's plan. FBGEMM runs Adam, LAMB and LARS only on a GPU. They stay untested; if one moved other rows than its batch's, the sweep and a flush would still find them.

The lookups of a model that is exported with parameters are marked, and raise outside a Ranker. Raising only once a newer tower exists was rejected: that would first show in production. Earlier exports have no mark.

When Python ignores a mirror's error, an object is left in `sys` that calls `os._exit(1)` as it is freed. Calling that at once would skip other `atexit` functions, and lose what open files have buffered.

**Test.** `test_sharding_by_grid_is_refused`, `test_a_close_that_fails_in_atexit_fails_the_program`, `test_an_export_outside_a_ranker_follows_its_trainer_or_raises`.

**Cost.** Plans with a grid need another constraint. Such a failure replaces any other exit status with 1.
