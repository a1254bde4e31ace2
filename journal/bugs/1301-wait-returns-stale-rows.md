# 1301: `freshet_wait` returned rows that had passed the bound

**Fixed.** A model that tested links and bounds found it.

**How it showed.** A ranker was held up between `freshet_start` and `freshet_wait`. It got `FRESHET_OK` and a row that had been replaced 6 s before, under a bound of 3 s.

**Cause.** Rows and towers were checked when the lookup ended in the background, and not when the caller got them.

**Fix.** `LookupInto` can give the validity of its stalest row. One function checks that and the towers' at the moment of handing over, for `freshet_lookup` too. It clears `answered` then, so a wait and a cancel on two threads pass one `sync.Once`: after either has returned, the caller may free the buffers.

The Go and Python lookups return straight from their own last check, so they have no such gap.

**Test.** `test_neither_towers_nor_rows_are_handed_over_past_the_bound` got `FRESHET_OK` before the fix.
