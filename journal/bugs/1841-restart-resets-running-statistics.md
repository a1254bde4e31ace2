# 1841: A restart reset a BatchNorm's running statistics

**Fixed in part.** Lost data. A model that tested the adapters found it.

**How it showed.** A tower that was only a `BatchNorm1d(affine=False)` restarted with no checkpoint, or a tower loaded only its parameters. `attach` published zeros and ones, and a score went from 1 to 2,000.

**Cause.** Those statistics change at each call, so they were left out of digests and proofs altogether.

**Fix.** In a tower that has nothing else, they need a proof as weights do. In any tower, statistics that are as they were built, and that the last load has not filled, must equal the origin's.

**A second fix.** One training pass before `attach` hid new statistics. A pass raises `num_batches_tracked` by one with one counted write, while a load raises it by many. So statistics whose count is no higher than its writes began in this process. Unless a load has filled them or a mirror has had them, they must equal the origin's too. A program that saves only parameters, and estimates its statistics afresh, now needs `other_run="replace"`.

**Left.** A copy, move or cast after the pass resets the counts of writes. An `InstanceNorm` counts no batches.

**An attempt that was not kept.** The module remembered that a load had left its new statistics out, until a load or a counted write filled them. That caught the cast, but not the copy, which has no such memory, nor the `InstanceNorm`, whose passes make counted writes.
It also refused a sound program: a partial load, then the whole checkpoint copied in place, then a cast. The cast hides that copy just as it hides a pass.

**Test.** Both cases of `test_a_restart_does_not_reset_the_statistics_of_a_batch_norm` failed without the fix.

Six of the eight cases of `test_statistics_must_have_been_loaded_however_the_parameters_were` failed without the second fix and that of [1962](1962-own-state-dict-counts-as-a-load.md). `test_new_statistics_are_refused_though_they_were_copied_after_a_pass` is expected to fail.
