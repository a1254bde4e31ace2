# A member that was restored from before its own override never caught up

**How it showed.** It kept its seat, took no part, and said that the group was electing a leader.

**Cause.** It dropped every Raft message whose era was not that of its own, older roster.

**Fix.** A member goes by the newest era that it knows of, and hears the ids that are seated in it. What keeps histories apart is now [the proof](15-acknowledged-on-one-disk.md), so it catches up like any member whose disk is old.

**Tests.** `TestAMemberRestoredFromBeforeItsOverrideCatchesUp`, `TestRestoresAndOverrides`.

**Cost.** None.

**Found by** the review that made the list of known bugs.
