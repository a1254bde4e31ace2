# A publish was acknowledged on one disk, once a member came back from a lost history

**How it showed.** A member returned with a committed log that the group had lost, by an override or a restore. It was ready, and with the other follower down, publishes were acknowledged that only the leader's disk had.

**Cause.** Raft answers an append below its commit index with "I have up to my commit". Nothing checked that those committed entries were the leader's, so the leader counted the member for entries that it was never sent.

**Fix.** Rule 1 of [the design](../rescues.md), in `group/proof.go` and `group/terms.go`. A member takes nothing from a leader until that leader has shown, by the terms' random ids, that it holds the member's committed entries.
One that differs keeps its data, stays out and says so. Every override now begins an era, and takes the absent ids out of the roster. A leader also drops an acknowledgement above its own last index.

**Tests.** `TestAPublishIsOnTwoDisksAfterTheAbsentMemberOfAnOverrideReturns`, `TestAPublishIsOnTwoDisksWhileAnOriginGoesBackToItsNewerFolders`, `TestALogIsJudgedByTheIDsOfItsTerms`, `TestRestoresAndOverrides`.
The second expected the member that differs to become ready with no override. It now requires that it is not ready, and that the leader and it acknowledge nothing, and then makes its old check after an override.

**Cost.** One round trip before a follower takes a new leader's first entry. Each checkpoint's header has about 70 bytes for every term that there has been, and an earlier release cannot read one of over 64 KiB.
While one member differs, restarting a second stops the group, as if the first were down.

**Limits.** Terms from before the upgrade are compared by number, and a leader of an earlier release is believed. Machines that are rolled back with their memory have two futures of one term, which have one id:
those are told apart by [sums of their entries](two-futures-of-one-term.md).

**Found by** the review that made the list of known bugs.
