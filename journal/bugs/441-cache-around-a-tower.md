# A module around a tower never heard of its loads

**Fixed.** Found by a model that tested the fixes to the adapters and imports. A warmed-up model kept its cache.

**Cause.** Only the tower was told.

**Fix.** A Ranker tells the whole model.

**Test.** `test_the_module_around_a_tower_keeps_no_results_of_old_weights`.

**Cost.** None.
