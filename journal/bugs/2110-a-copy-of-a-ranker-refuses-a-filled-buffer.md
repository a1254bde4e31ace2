# 2110: A copy of a `Ranker` refused a buffer that its load hook had filled

**Fixed.** An outage. A model that tested the clients found it.

**How it showed.** With the tower of [bug 1960](1960-buffer-that-a-load-fills-is-refused.md), a copy or a pickle of the `Ranker` raised `ValueError` at every call. So did a second `load_dense`, and every refresh after the trainer had resumed.

**Cause.** The fix of 1960 skipped the comparison only while the `Ranker` remembered the same record of the trainer's buffers.

**Fix.** A module notes which of its buffers a hook has changed during a load, in an attribute that copies carry. Those are not compared again. Skipping every buffer that a hook writes was rejected, since a hook may rebuild a constant that differs from the trainer's. So a new `Ranker` is still refused if the trainer's own hook had filled the buffer before `attach`. The error names the remedy, `unpublished`.

**Test.** `test_a_ranker_may_fill_a_buffer_from_each_load_of_its_weights` now has all three cases, and failed without the fix.
