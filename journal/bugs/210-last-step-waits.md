# The last step stays unpublished while a trainer evaluates, and edits through .data wait for the sweep

**Open.** Found by a model that tested the limits which the manual admitted. Served rows differed from the model's after three bounds of evaluation.

**Cause.** An evaluation may run on swapped weights, so it is no safe moment. The sweep has a fixed pace.

**Fix.** None was tried. Counts of edits miss a swap through `.data`, so they cannot make an evaluation safe.

**Test.** The expected failures `test_the_last_step_is_published_while_the_trainer_evaluates` and `test_an_unrecorded_edit_of_a_large_table_is_published_within_a_sweeps_period`.
