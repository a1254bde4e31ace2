# 1710: Rows in a global variable passed for a mask

**Fixed.** Wrong answers, found by reading while the trace was rewritten.

**How it showed.** A model kept `self.items(torch.arange(n))` in a global variable. It was served those rows for good.

**Cause.** The ids were made from nothing, so the trace took the rows for a mask.

**Fix.** The result of a lookup is never from nothing, so a call that reads it after a refresh raises.

**Test.** `test_rows_that_are_cached_outside_the_model_do_not_pass_for_a_mask` failed before.
