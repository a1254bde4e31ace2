# With subnormals flushed, Python called a finite row NaN

**Fixed.** Found by a model that tested the clients: 13 of 1,000 batches, as one row decayed.

**Cause.** The row's step became zero as a float32, and was divided by.

**Fix.** A batch with such a step is rounded in float64.

**Cost.** One minimum over the steps.

**Test.** `test_a_row_that_decays_is_rounded_while_subnormals_are_flushed`.
