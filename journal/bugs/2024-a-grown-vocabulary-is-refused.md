# 2024: A checkpoint that was copied into a larger table was refused

**Fixed.** An outage, with a clear error. `4783cbfe` accepted it. A model that tested the adapters found it.

**How it showed.** A restart built a larger vocabulary, and copied its checkpoint into the first rows, or replaced the loaded embedding by a longer one.

**Cause.** No load of the checkpoint gave that module a name, and the digest covered the new rows too.

**Fix.** An embedding with no other proof also offers the digest of as many rows as the origin has. If that is a checkpoint's, every row that it would change is proven. A run that has itself grown since the checkpoint still needs a name, and so does a copy of a model that is trained before `attach`. The manual now says so.

**Test.** `test_a_checkpoint_may_be_copied_into_a_larger_table` failed without the fix.
