# A slow stand-in kept seven groups, because too many of its peers were unwell

**Fixed.** No answer was wrong, but all trainers were held back.

**How it showed.** In [the second run at the full rate](../where-the-time-goes.md#run-2), `origin-98` had taken four groups besides its own three, and then lost 25 to 50% of its time. For 88 s its commits took 1.4 to 3.6 s, and it shed nothing.
Two of its peers led three groups or fewer, and committed in 20 to 300 ms. When it did begin to shed, all its groups were gone in 7 s.

**Cause.** No node is judged slow while over a third of its peers have given up groups, so that a verdict cannot spread. In a large origin a node has only about 12 peers, and at least five of these were sick or had shed a group.
Three of them led three to five groups all the same. By the logs, 59 to 79 of the 128 nodes had that many such peers in this run, and 24 to 73 in the first.
Those that only serve a probation do not count, and the logs do not show which did. So these are upper bounds, and the cause is inferred.

**Fix.** A node that leads more than the median of its healthy peers may still shed a group, if it is slow and a sound machine can take that group. That only evens the load. It cannot be found sick in this way.

**Test.** `TestAmongManyUnwellNodesASlowOneShedsOnlyWhatItLeadsBeyondTheUsualAndOnlyToSoundHeirs` failed before the fix.

**The gain is not shown.** `BenchmarkRobbedMachines` gives the same figures for 24 nodes as before. With 10 of the 24 robbed in bursts, its p99 is 5.4 s either way. With 20 it fell from 33 to 21 s, for 15% more handovers.
In that model every node has all others for peers, so it seldom meets the rule. The fix has not been run on many machines.
