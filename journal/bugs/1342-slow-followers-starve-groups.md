# Two slow followers starved the few groups that needed them

- **Found by** a model that read the design after [the run at the full rate](../where-the-time-goes.md), and then by another that slowed the disks of two of nine nodes.
- **How it showed.** The three groups that needed one of the two took a third of their rows, and lagged by 40 s and growing. Every batch waits for every group.
- **Cause.** A follower divided itself equally among its groups, though most of them commit without it. Its snapshots and checkpoints took what they could.
- **Fix.** [Work that no quorum waits for gives way](../slow-followers-give-way.md), and a node that keeps giving way hands over the groups that it leads.
- **Tests.** The lab's `slow-followers` failed on `bbf1eae2` with a worst lag of 119 s. Each of these failed with its part of the fix taken out: `TestTwoSlowFollowersKeepUpTheGroupsThatNeedThem`, `TestCheckpointsAndSnapshotsGiveWayOnASlowFollower`, `TestEitherOfTwoSlowFollowersCanStandInForTheOther` and `TestASlowLeaderCostsItsFollowersNoCopyOfOtherGroups`. So did `TestANodeThatKeepsGivingWayLeadsNoGroupUntilItHasRecovered` and `TestALogIsSyncedInPieces`.
- **What is left.** If the slowness moves once members have fallen off their leaders' logs, the newly slow nodes are needed by all their groups until those snapshots have arrived. The scenario then measured 3.3 s, against its limit of 3. With groups of gigabytes it will be longer. `TestPublishesGoOnWhenOtherNodesBecomeSlowBeforeTheFirstHaveCaughtUp` is expected to fail. With the default history the scenario measured [25 s](../tries-against-slow-followers.md#the-scenario-with-a-history). Its disks then take less than the one needed group writes. With disks of 55% of that greater need, one run on a crowded machine had 20.7 s. That wait came while two nodes without a fault were slow too, and without it the worst row was 4.6 s stale.
