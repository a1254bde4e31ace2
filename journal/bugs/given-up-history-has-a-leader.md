# A second override went back to a history that the first had given up, if that had a leader

**How it showed.** After a restore and an override, the trainer went on. Then two origin nodes were started on their folders from before the restore, and the third on an empty one, as when its volume is not mounted. The two elected a leader.
The third came back on its own folder, status said that its log differed, and the override went on from the leader's log. Rows that had been acknowledged since the first override went back to older values, and stayed aside in doubt.

**Found by.** A tester who read the fix for [a group without a leader](second-override-reverses-the-first.md).

**Cause.** Only the choice among members without a leader looked at eras. A leader always stood.

**Fix.** If a member that differs has a later era in its log, with two voters, the override has the leader stop leading (`giveWay` in [`group/override.go`](../../internal/publishing/group/override.go)). That writes no entry.
The same command then finds a group without a leader, and goes on from the later era. Three things had to follow:

- A member that has just lost its leader counts the eras in the others' answers. It had not believed them while it was working, and for up to half a second took itself for the best.
- A member that is not admitted waits while such a member is up, even if that is a learner. Otherwise the two elected a leader again after each override, as in `TestAGivenUpHistoryGivesWayToALearner`.
- A leader's override waits for a node that is loading, as the guide says. It would have begun an era to which that node gave way unheard.

**Tests.** `TestASecondOverrideDoesNotGoBackToAGivenUpHistoryThatHasALeader`, `TestAGivenUpHistoryThatStopsLeadingKeepsWhatItAcknowledged` and `TestAnOverrideOfALeaderWaitsForAMemberThatIsLoading`. The first was run on real processes too.

**Cost.** Such a group has no leader for some seconds. At first it gave way even if it had acknowledged publishes since that override, which was [a bug of its own](override-goes-back-to-an-unused-backup.md).
An override waits while any origin node loads or sets rows aside, even in a group that needs none.

**Left.** An override that is run while the later history's member is down or empty goes on without it, as it was asked to. That member's rows are merged when it returns.
