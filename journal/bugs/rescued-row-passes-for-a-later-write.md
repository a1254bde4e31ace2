# A row that a restored origin had rescued overwrote a newer one, with nothing in doubt

**How it showed.** The origin was restored from a backup that was taken while it ran, no relay was ahead, and a salvage was imported with no override. Then the newer folders were found, and the origin was started on them.
The region was now ahead, so the guide had it overridden and its rows imported. All 100 rows went back to the salvage's older values, and were counted as `CHANGED`.

**Found by.** Random orders of restores, overrides and imports on a ledger, checked against the time at which each value was first written. It was then shown on real processes.

**Cause.** If an override comes straight after the term in which two histories part, the rest of that term is taken for the tail of a deposed leader, which all that the other history wrote is newer than.
But here the other history began from a backup, and its writes were a rescue's, whose versions say nothing of how new the rows are.

**Fix.** An override's entry names the last write that its author knew to be committed. No election leaves out such a write. So if that is after the fork, there is no tail, and a row that both histories changed is in doubt (`deposedUpTo` in [`ledger/rescue.go`](../../internal/publishing/ledger/rescue.go)).

**Test.** `TestARowThatABackupHadRescuedDoesNotOverwriteACommittedOne`. The case on real processes was run again.

**Cost.** What a trainer has published onto such a backup can now be in doubt too, since a region cannot tell it from a rescue. `--doubtful take` is right if nothing was imported there.
The version goes in the spare bits of the entry's flags, which an earlier release ignores, and the group's image has one more number.

**Left.** Overrides by an earlier release are judged as before. So is a lone survivor that has heard of no commit since the backup, whose log is just a deposed leader's.

**Outcome.** A row that both histories may have changed is always in doubt. [The design](../no-guess-between-histories.md).
