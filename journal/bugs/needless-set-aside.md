# A relay that was down through a change says that it keeps lost rows, though none is lost

**Fixed,** in two steps. No row was lost, and no answer was wrong.

**How it showed.** One of two dedicated relays was down while four more were added. It came back with no partition left of two groups, set theirs aside after 5 s, and status said that it "keeps rows that the origin lost".

**Found by** the author of [the fix that caused it](partition-given-up-before-set-aside.md).

**Cause.** Only the marks of another partition of the group could show that the origin has the rows, and none came.

**Fix.** Each leader sends every relay a seal of its newest version. If that is of the copy's own term, and no lower, the copy is let go ([`replica/leaving.go`](../../internal/feeding/replica/leaving.go)). A seal from the disk or from another relay does not count.

**Tests.** `TestARelayThatLeavesAWholeGroupTakesItsLeadersWordThatNothingIsLost`. The case was run on real processes, before and after.

**Cost.** None on the wire.

## After an election

A seal of a later term does not say where the earlier one ended, so an election looked like a restore. The relay now lists such a copy among its claims as one that it is leaving.
Any origin node that has made a mark since, and whose log has that version in that term, [sends the claim back](../../internal/feeding/exporter/leaving.go). It is the test that the relay applies to the marks of its own copies.

Two options were not built. Status could say "could not confirm" instead of "lost", which still leaves a folder for an operator to judge. A seal could name the term before its own, which covers one election and not two.

**Test.** `TestARelayThatLeavesAWholeGroupAfterAnElectionQuarantinesNothing` was replaced under the same name. The old one could not be met: it gave the relay only a seal of term 2 at version 200 and expected the rows to be let go,
while its neighbour gives it one of term 3 at version 200 and expects them to be kept. Terms' ids are random, so those are one input. The new one connects the relay to an origin node, and also checks that the rows are kept after a restore, after an override, and if that node is out of touch.

**Cost.** One claim each way for each group that a relay leaves. If no member of the group answers within 5 s, the relay still keeps the rows, since it cannot know that they are safe.
