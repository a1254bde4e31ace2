# A Ranker served buffers outside its towers untrained

**Fixed.** Found by a model that tested the fixes to the adapters and imports. A `BatchNorm1d(affine=False)` before the tower gave wrong scores.

**Cause.** Only parameters were checked.

**Fix.** Persistent floating-point buffers are refused too, unless they or their layers are fixed.

**Test.** `test_a_parameter_that_no_table_carries_is_refused_unless_it_is_fixed`.

**Cost.** Constants must be listed in `fixed`.
