# 1311: Cancelling a large lookup took up to a second

**Fixed.** Found by a model that tested real processes.

**How it showed.** `freshet_cancel` promises about 5 ms. It took 142 to 265 ms for 4 million rows, and 991 ms for 16 million.

**Cause.** A lookup made several passes over all its rows without a look at its context. After a cancel it then cleared every row that had no answer.

**Fix.** The passes look at the context after each 65,536 rows. A large workspace is allocated and cleared by another goroutine.
`LookupInto` promises to clear unanswered rows, which no caller of `freshet_cancel` can use. So the library sets `Buffers.Discard`, which stops all writes to the caller's memory. A cause on the context would not do, since a cancel may come while a lookup that has timed out is clearing its rows.

**Measured.** Thirty cancels of 16 million rows, from 0.5 ms to 1.5 s after the start, took 1 ms at the median. Seven took over 5 ms, and the longest 15. The hosts shared the ranker's three cores.

Python makes no pass over the rows after a cancel, and was not changed.

**Test.** `TestALargeLookupThatIsDiscardedStopsAtOnce` was seen to fail without the fix. It counts work and not time.
