# After a stall, a deposed leader's last publishes kept acknowledged rows from being merged

**How it showed.** A leader was paused for 1.3 s and cut off, and logged a publish that nobody acknowledged. The other two elected a leader, and acknowledged the same 100 rows anew.
One of them then lost its disk, and the group was overridden on the old leader. When the other returned, all 100 rows stayed aside as doubtful, and the origin kept the unacknowledged values.
Without the pause they were merged, and so they were by the release before.

**Cause.** It came with [the new name that a leader gives its term](two-futures-of-one-term.md) when its clock jumps, as it does in a stall.
A merge knows [a deposed leader's last publishes](21-returning-disk.md) by their being of the fork's term, and these were of the next.

**Fix.** The high bits of such a term's id say that it only continues the one before, and a merge looks through it (`inOneLeadership` in [`ledger/term.go`](../../internal/publishing/ledger/term.go)).

**Tests.** `TestAStalledLeadersTailKeepsNoLaterPublishFromBeingMerged`, `TestWhatADeposedLeaderLoggedAfterAStallPutsNoRowInDoubt`. The case was run again on real processes, and the rows were merged.

**Cost.** Such an id has 39 random bits. One other term in 16 million has the mark by chance.

**Tried against it.** A tester who did not write it took it out, and both tests failed. With an election in place of the stall, [the rows still stay aside](new-leaders-tail.md).

**Found by** a tester of the fix for two futures of one term.
