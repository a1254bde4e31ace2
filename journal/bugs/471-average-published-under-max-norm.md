# An evaluation published a moving average of rows under max_norm

**Fixed.** Found by a model that tested the fix of 210, which caused it. Hosts served the average.

**Cause.** The sample left such tables out.

**Fix.** That of [470](470-reset-statistics-published.md).

**Test.** `test_an_evaluation_is_no_safe_moment_once_buffers_or_renormed_rows_are_edited`.
