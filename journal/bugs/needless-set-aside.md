# A relay that was down through a change says that it keeps lost rows, though none is lost

**Open,** if the group has elected a leader since the relay's last row. Otherwise it is fixed. No row is lost, and no answer is wrong.

**How it showed.** One of two dedicated relays was down while four more were added. It came back with no partition left of two groups, set theirs aside after 5 s, and status said that it "keeps rows that the origin lost".

**Found by** the author of [the fix that caused it](partition-given-up-before-set-aside.md).

**Cause.** Only the marks of another partition of the group could show that the origin has the rows, and none came.

**Fix.** Each leader sends every relay a seal of its newest version. If that is of the copy's own term, and no lower, the copy is let go ([`replica/leaving.go`](../../internal/feeding/replica/leaving.go)). A seal from the disk or from another relay does not count.

**Tests.** `TestARelayThatLeavesAWholeGroupTakesItsLeadersWordThatNothingIsLost`. The case was run on real processes, before and after.
`TestARelayThatLeavesAWholeGroupAfterAnElectionQuarantinesNothing` is expected to fail.

**Cost.** None on the wire.

**What is left.** A seal of a later term does not say where the earlier one ended, so an election looks like a restore. A leader that is not heard within 5 s says nothing either. The relay then keeps the rows, which is the safe mistake.
If the origin has been neither restored nor overridden, delete the folder. A fix needs a new answer from the leader, that its log has a given claim. That was not built.
