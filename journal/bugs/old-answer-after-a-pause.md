# A paused member took an old answer for new, and vouched for a backup

**How it showed.** In the simulation, a member was paused with an answer of the third on its way. The other two went on, and then both stopped, as for a restore. The member woke and read the answer.
One of the two started within 3 s, and was told that the group was [checked](one-member-vouches-for-two.md). On disks that were rolled back, it would have published without any region's word.

**Found by.** Following up what that fix had left.

**Cause.** An answer was dated by when it was read.

**Fix.** A question has the time on the asker's clock, and its answer repeats that. Only the answer to a question of the last 3 s shows that a member is checked, or on its own folder.

**Test.** `TestAMemberThatWakesTakesNoOldAnswerForNew`.

**Cost.** About 20 bytes in each question and answer. An earlier release's answers are dated as before.

**Not changed.** Elsewhere a member that wakes still counts such a peer as up for 3 s. That delays an override or a replacement, and can make status wrong for that long. Votes, leases and marks do not rest on it.
Status calls only relays "safe to stop", and goes by their own reports for that.
