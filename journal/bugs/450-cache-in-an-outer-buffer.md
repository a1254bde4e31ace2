# A cache in a buffer outside the towers outlived refreshes

**Fixed.** Found by a model that tested the fixes to the adapters and imports. Scores drifted from the second tower on.

**Cause.** Copies shared such buffers with the template.

**Fix.** The copy that serves has its own, apart from those in `fixed`.

**Test.** `test_the_module_around_a_tower_keeps_no_results_of_old_weights`.

**Cost.** They are cloned at each refresh.
