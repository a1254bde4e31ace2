# 1243: A `Ranker` scored with cached rows past the bound if no tower changed

**Fixed.** A model that tested the adapters found it.

**How it showed.** A retriever kept its item vectors in `self`, as the manual advises, and its tower was frozen or it had none. Three bounds after a flush it found 3 of 50 users' items, and the trainer all 50.

**Cause.** A refresh made a new copy of the model only if a tower had changed. We had thought of a cache as a result of weights, and not of rows.

**Fix.** [Every refresh serves a new copy, and a copy is as old as the oldest row that it has read](../a-copy-has-a-lifetime.md).

**Tests.** `test_a_refresh_drops_cached_rows_though_no_tower_has_changed` and `test_cached_rows_do_not_outlive_the_bound_though_no_refresh_is_due`. Both got the old rows before the fix.
