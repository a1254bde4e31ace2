# A bit that flipped in an answer reached the ranker

This is what the fixes of [bug 63](bug-63-flips-on-the-way.md) and [bug 66](bug-66-flipped-frontier.md) left.

**How it showed.** A bit that flipped in an answer, after the host had checked the row and outside TLS, reached the ranker as a published value.
An export would have saved such a row under good checksums.

**Found by** the author of those fixes.

**The cause.** The chain of checksums ended at the store.

**The fix.** Every lookup, scan, read and listing has a [checksum](../internal/network/answer/answer.go), which `lookup.proto` defines. The node sums each row from the store's own memory, and
`Set.Lend` checks the row only afterwards. The sum covers the request too, so a flipped id or page token cannot yield another row's value, or skip rows.
Both clients verify it. A reader, a read and a listing then ask again, and `Host` returns the error. An export checks its pages once more after it has summed its file.
Old clients ignore the field, and an answer without it is taken as before. The Python client of each release was run against the nodes of the other.

**Tests.** `TestABitThatFlipsInAnAnswerIsNoticed` first showed it. New are `TestNoBitOfARequestOrAnAnswerCanFlipAndChangeTheRowsThatAReadReturns`, `TestARowIsCheckedAfterItWasLent`,
`TestAReadOrAListingThatArrivesDamagedIsAskedForAgain`, `TestAnExportWritesNoPageThatWasDamagedWhileItWaited`, `test_a_lookup_asks_again_for_an_answer_that_is_damaged`
and `test_a_read_asks_again_for_an_answer_that_is_damaged`.

**Cost.** 9 bytes for an answer, and one more hash of its rows at each end. In `BenchmarkLookup`, with rows of 256 bytes, old and new took turns four times on a very busy machine, whose noise hid the cost:

| ms for a lookup of | before | after |
|---|---|---|
| 1 row | 0.39, 0.77, 0.54, 0.54 | 0.41, 0.49, 0.59, 0.45 |
| 1,000 rows | 5.8, 5.8, 6.1, 7.0 | 6.1, 5.7, 6.5, 6.3 |
