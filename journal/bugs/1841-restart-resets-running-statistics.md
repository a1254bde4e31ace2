# 1841: A restart reset a BatchNorm's running statistics

**Fixed.** Lost data. A model that tested the adapters found it.

**How it showed.** A tower that was only a `BatchNorm1d(affine=False)` restarted with no checkpoint, or a tower loaded only its parameters. `attach` published zeros and ones, and a score went from 1 to 2,000.

**Cause.** Those statistics change at each call, so they were left out of digests and proofs altogether.

**Fix.** In a tower that has nothing else, they need a proof as weights do. In any tower, statistics that are as they were built, and that the last load has not filled, must equal the origin's.

**Left.** A tower that loads only its parameters, and is then trained before `attach`, is accepted with the statistics of those few steps.

**Test.** Both cases of `test_a_restart_does_not_reset_the_statistics_of_a_batch_norm` failed without the fix.
