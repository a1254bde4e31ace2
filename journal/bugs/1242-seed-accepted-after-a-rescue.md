# 1242: After a rescue, `attach` refused the live checkpoint and accepted untrained weights

**Fixed.** A wrong answer. A model that tested restores found it.

**Symptom.** A run began with `other_run="replace"` after the origin's backup. The origin was restored, and a rescue brought back every row. `attach` then refused that run's checkpoint. It accepted a restart without one, and a host served 2,000 untrained rows.

**Cause.** The names of runs, and the hashes of their first weights, were only in group 0's log. So the backup's record judged the salvaged rows.

**Fix.** The run's name lies in the table's receipt, which the regions hand back. And [only a proof](../proof-of-descent.md) lets weights in, so a lost record can refuse but never accept.
The digests of checkpoints since the backup are still lost. Such a checkpoint, in a format without names, needs `other_run="replace"` once.

**Test.** `test_after_a_rescue_the_live_runs_checkpoint_is_accepted_and_no_other_weights`. Without the fix, `attach` raised nothing for the seed.
