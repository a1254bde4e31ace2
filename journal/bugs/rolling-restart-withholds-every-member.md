# A rolling restart of the origin left no member that could feed a region

**How it showed.** The origin's nodes were restarted as the guide says, each once the last had passed `/readyz`. No region was then fed for 15.8 s, and under a bound of 9 s lookups failed.
The group had 1,024 partitions, which take as long to digest as 4 GiB.

**Found by.** A tester who tried to break [the fix of bug 65](65-wrong-rows-under-good-checksums.md), which caused it.

**Cause.** A member that has loaded a checkpoint is withheld until another has agreed with its rows, but `/readyz` did not wait for that.
The round went at the slow pace of an audit unless the leader itself was withheld. So the operator stopped the last member that could feed.

**Fix.** `/readyz` waits until the member has been compared. A dispute does not hold it up, since no waiting ends one.
The leader goes at the urgent pace while any member that is up has finished no round since its start.

**Tests.** `TestARollingRestartLeavesAMemberThatMayFeed`, `TestALeaderHurriesOnlyTheRoundThatAMemberWaitsFor` and `TestAHurryLastsForOneRound`.
The simulation of the groups now requires that every member has been compared in the end. The case with 1,024 partitions was run again, and no lookup failed. Its bound is too short for CI.

**Cost.** A restarted origin node is ready only after a round, and after the rest of any that was running. By arithmetic a round digests at most 640 MiB a second, so it takes at least 12 minutes for a group of 500 GB.
Meanwhile all three members digest at that pace, on the lane that applies publishes. The effect on publishes was not measured.
If all three nodes restart at once, the regions still wait for such a round.

**Tried first.** Waiting alone, at the slow pace: the restart of a second node of that cluster had not passed `/readyz` within the test's four minutes, on busy cores.
