# An origin node was ready before it had rejoined

**How it showed.** A node on an empty folder passed `/readyz` while it was still a learner. An operator who then stopped the next node, as the guide says, stopped the group.

**Found by.** The review that made the list of known bugs.

**Cause.** `hindrance` had nothing to say of any member that knew a leader.

**Fix.** Such a member is still waiting until it is a voter, has been admitted, has reached its floor, and has applied all that was committed at some moment since it started or loaded a snapshot.

**Tests.** `TestANodeIsNotReadyUntilItsGroupCanSpareAnother`.

**Cost.** A node is ready later, by the time that it takes to catch up. That is the time for which the next could not be stopped.
