# Under autocast, load_dense leaves the old tower scoring

**Fixed.** Found by a model that tested the adapters. Scores were off by 22.7 after a load.

**Cause.** Autocast keeps its casts of weights until its outermost block ends.

**Fix.** `load_dense` clears that cache.

**Test.** `test_a_load_under_autocast_serves_at_once`.

**Cost.** None.
