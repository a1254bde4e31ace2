# A flipped version and an election left a region unfed

**How it showed.** A high bit of a version flipped on a row's way into a relay's store, and raised the copy's ceiling. The group then elected a leader, which took the relay
for one that held lost publishes. It sent none of the marks that would have shown the flip up, and twenty bounds later the relay still refused.

**Found by.** The review that made the list of known bugs.

**The cause** was that of [bug 63](63-flips-on-the-way.md): the store, and so the ceiling, believed a row that was under no checksum.

**The fix.** `Set.CheckArrived` holds each row to the checksum that it came with, before the lock is released. A row that fails is discarded, and its version does not count towards the ceiling.

**Test.** `TestAnElectionJustAfterAFlippedVersionLeavesTheRegionFed`. It fails if `CheckArrived` leaves the ceiling alone.
It used to write the false version into the store under a good checksum, and raise both copies of the ceiling, which one flip can no longer do.
It now flips the version of an arriving row, and also checks that the row is served at its true version in the end.

**What it does not do.** A copy that does hold such a version under good checksums cannot be told from one that holds lost publishes, and is still refused.
That is on purpose. The relay and the origin are then in the very state that they would be in if the version had been published, had reached the relay ahead of its mark,
and the origin's running machines had been rolled back before the election. Mending the copy would there destroy the last copy of an acknowledged row. So the relay refuses, and `freshet status` names it:
`TestARelayWithAVersionThatWasNeverIssuedRefusesAndIsNamedAfterAnElection`.

What can be done is to leave one flip no way of planting such a version. Of the ways into a store, a list of deletes still had no checksum for its last step. Now it has:
`TestDeletesWhoseVersionFlipsAfterTheirMessageWasCheckedRaiseNoCeiling`. There remains the moment, during a start, between the check of a checkpoint or a logged dense layer and the store.
A flip there, and an election before the next mark, would cost that relay's partition until an operator acts. Its rows are not served meanwhile, since no sender has compared them.

**Cost.** None beyond that of bug 63.
