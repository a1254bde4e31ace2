# A waiting delete landed on a row over which the table had grown back

**Fixed.** Found by a model that tested the fix of 208, which caused it. `close` succeeded with most rows gone.

**Cause.** The origin still had those rows' bytes, so nothing was sent that would have dropped the delete.

**Fix.** A row's waiting delete is dropped before the origin is first asked for that row.

**Test.** `test_a_delete_that_waits_spares_a_row_over_which_the_table_has_grown_back`.
