# An override did nothing if a voter was lost as a learner caught up

**How it showed.** Status called for an override, and the override did nothing, however often it was given.

**Cause.** The override tried to tell whether the members that were up could elect a leader by themselves. It counted a learner whose promotion was not committed, and Raft did not.

**Fix.** It no longer tries. If the members that are up have heard each other for 3 s and have no leader, the best log goes on alone, and the others stay as learners with their data.

Two leads nearby were real. A follower that had not heard that a promotion was committed waited for the dead leader's vote: it now takes the promoted member's word.
And `freshet replace` did not find a learner that had left the file.

**Tests.** `TestAnOverrideRescuesAGroupThatLostAVoterAsItsLearnerCaughtUp`, `TestAFollowerLearnsOfAPromotionFromThePromotedMember`, `TestALearnerHasASeat`.

**Cost.** None measured. If only the lost leader knew that the promotion was committed, the group still needs an override.

**Found by** the review that made the list of known bugs.
