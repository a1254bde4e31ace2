# 2024: A checkpoint that was copied into a larger table was refused

**Fixed.** An outage, with a clear error. `4783cbfe` accepted it. A model that tested the adapters found it.

**How it showed.** A restart built a larger vocabulary, and copied its checkpoint into the first rows, or replaced the loaded embedding by a longer one.

**Cause.** No load of the checkpoint gave that module a name, and the digest covered the new rows too.

**Fix.** An embedding with no other proof also offers the digest of as many rows as the origin has. If that is a checkpoint's, every row that it would change is proven. A run that has itself grown since the checkpoint still needs a name, and so does a copy of a model that is trained before `attach`. The manual now says so.

**Test.** `test_a_checkpoint_may_be_copied_into_a_larger_table` failed without the fix.

**A regression.** This fix first took the digest of a slice of the weight, which made a node of autograd. A table that had been resized and overwritten then passed for trained, and was published. `test_a_table_that_was_resized_and_then_reset_is_refused` failed on that. The slice is now of the detached weight.
