# Trained parameters that no table carries are served untrained

**Fixed.** Found by a model that tested the adapters. A bias outside the tower left scores 12 off.

**Cause.** A Ranker shared them as they were.

**Fix.** It refuses them, unless they are listed in `fixed`, or are frozen while the towers are not. Being frozen is not enough alone, since rankers often freeze everything.

**Test.** `test_a_parameter_that_no_table_carries_is_refused_unless_it_is_fixed`.

**Cost.** A ranker that loads such parameters from a checkpoint must list them.
