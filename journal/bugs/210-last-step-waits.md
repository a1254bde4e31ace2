# The last step stays unpublished while a trainer evaluates, and edits through .data wait for the sweep

**Fixed in part.** Found by a model that tested the limits which the manual admitted. Served rows differed from the model's after three bounds of evaluation.

**Cause.** An evaluation may run on swapped weights, so it is no safe moment. The sweep has a fixed pace.

**Fix.** From 2 s after a step, any call of the model is a safe moment if a sample of the weights is as the step left it. An edit that the sample shows marks its whole table. The sweep goes faster for a large table, so that it is due to end within 5 minutes.

**Open.** After an edit, a clamp and a swap for the evaluation look alike until training goes on. Publishing the step's own weights would be wrong for the clamp, and the present ones for the swap. Raising would stop every trainer that evaluates a moving average. So that one step waits, and the log and status say so.

Requiring blocks would fix this. It was not done, since it stops every trainer that follows the manual's first example. Refusing only edits outside a block [was tried](199-perturbed-weights.md), and stops sound trainers too. Neither a refusal nor a copy can reach a trainer that sleeps.

**Test.** `test_the_last_step_is_published_while_the_trainer_evaluates`, whose clamped case is an expected failure, and `test_an_unrecorded_edit_of_a_large_table_is_published_within_a_sweeps_period`.

**Cost.** Beyond 1.2 billion weights on a rank, the sweep copies and compares more each second.
