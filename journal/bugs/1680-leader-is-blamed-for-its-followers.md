# A leader was called sick for its followers' stall

- **Found by** the model that showed [1341](1341-stalled-group-stops-its-leaders-other-groups.md), in four runs.
- **How it showed.** Both followers of one group had stalled disks. After 55 s its sound leader was called sick, and gave its sound groups away.
- **Cause.** A node was judged by the wait of the slowest group that it led, whoever caused that. The same wait counted as a queue, which is one of the two signs of a slow machine.
- **Fix.** A group is *hindered* while each follower that reports says that it is unwell itself: it is sick, its disk waits, or it is paused, starved or robbed far more than the leader. Such time counts toward none of the leader's waits, and nor does that group's frontier. None of those followers could lead it better.
- **Tests.** `TestAWaitIsExcusedOnlyWhileEveryFollowerOwnsUpToIt`, `TestALeaderIsNotSickForAWaitThatItsFollowersExplain` and `TestALeaderIsNotSickForFrontiersThatItsFollowersHoldStill`. Each failed without its part of the fix.

On nine nodes with nine groups and a target of two minutes, the sound leader was called sick within 20 s before the fix, and not after it, in one run each. On six nodes it was not blamed in three runs without the fix, probably because another leader waited for the same two followers.

Two simpler rules lost, by argument.

- **Judge a leader by its quickest group.** An idle group is always quick, so a leader whose large packets are lost would pass. So would one with bad paths to just two nodes, whose group a handover cures.
- **Leave hindered groups out of the report.** The others compare themselves with it, so a node would look slow beside peers that are merely excused. And `auto` must still hear that trainers are held back.

**What is left.** Followers that are slow and show no sign of it, as with two slow network cards, excuse nobody until they are found sick.
