# A new leader's unacknowledged publishes keep acknowledged rows from being merged

**Closed: see the end.** No fix has been tried. The rows are not lost: they stay in a folder that status names, and [`--doubtful take`](../../docs/recovery.md#rows-that-turn-up-later) brings them back.

**How it shows.** A leader was elected, and cut off before its first publish. It logged one of 100 rows, which nobody acknowledged. The other two elected a leader, and acknowledged those rows anew.
One of them then lost its disk, and the group was overridden on the first leader. When the other returned, all 100 rows stayed aside as doubtful, and the origin kept the unacknowledged values.
That was on real processes, and the release before does the same. If the first leader was elected before the last shared publish, the rows are merged.

**Cause.** A merge knows [a deposed leader's last publishes](21-returning-disk.md) by their being of the fork's leader (`deposedUpTo` in [`ledger/rescue.go`](../../internal/publishing/ledger/rescue.go)). These are of the next.
A term enters a history only with its first version, so each history has a term of its own after the fork, and neither says which was elected later.

**What a fix needs.** The order of those two terms. To look through the election, as is done for [a stall](renamed-tail.md), would be wrong where the survivor's term is the later, as after a restore: older rows would go over newer ones.

**Test.** `TestANewLeadersTailKeepsNoLaterPublishFromBeingMerged` is expected to fail.

**Found by** a tester of the fix for two futures of one term, from the code. Another showed it.

**Outcome.** No tail is guessed at any more. Such rows are always the operator's to take. [The design](../no-guess-between-histories.md).
