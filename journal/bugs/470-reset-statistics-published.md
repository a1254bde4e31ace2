# An evaluation published BatchNorm's reset statistics

**Fixed.** Found by a model that tested the fix of 210, which caused it. Rankers got them during `update_bn`.

**Cause.** The sample left buffers out.

**Fix.** An evaluation also compares a sample of all other tensors.

**Test.** `test_an_evaluation_is_no_safe_moment_once_buffers_or_renormed_rows_are_edited`.
