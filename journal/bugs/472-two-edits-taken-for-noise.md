# Two lasting edits were taken for noise

**Fixed.** Found by a model that tested the fix of 199, which caused it. A loop that decays its weights by hand raised.

**Cause.** The distance between samples was that of their bytes, and any approach counted.

**Fix.** It is that of their weights, and a quarter of the edit must have gone.

**Test.** `test_two_edits_that_both_last_raise_nothing`.
