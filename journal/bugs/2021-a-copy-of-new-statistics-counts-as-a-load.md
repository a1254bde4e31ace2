# 2021: A copy of new statistics counted as a load

**Fixed.** Lost data. A model that tested the fixes of [1841](1841-restart-resets-running-statistics.md) and [1962](1962-own-state-dict-counts-as-a-load.md) found it.

**How it showed.** A restart loaded only its parameters, and a second model was loaded from the first. `attach` published a `BatchNorm`'s zeros and ones. So it did after a whole load and `reset_running_stats`.

**Cause.** Any load of another tensor excused the statistics for good.

**Fix.** No load excuses statistics that are as they were built. They must equal the origin's, unless the run has itself saved a checkpoint with these parameters and just those layers unused. The mirror records that as one more proof, so it holds in any format.

**Cost.** A checkpoint with an unused layer needs `other_run="replace"` if that layer has learnt since, and the checkpoint is an earlier version's or is trained before `attach`.

**Tests.** Both cases of `test_new_statistics_are_refused_though_a_load_has_filled_them` failed without the fix. `test_a_checkpoint_may_be_from_before_a_layers_first_pass` guards the sound restart, which was refused if it loaded in place.
