# 1955: One late tick made failovers take 6 seconds

**Fixed.** Found by a model that [tested](../tries-against-a-full-origin.md) the fix of [bug 1290](1290-a-crowd-costs-the-leaders.md).

**How it showed.** Three origin nodes shared a busy machine with up to 320 light trainers. A leader was killed, and the next publish was timed. The promise is 3 s.

| seconds, when the kill came | `c18d1f92` | with the fix of 1290, two runs | with this fix |
|---|---|---|---|
| soon after the cluster's start, with one trainer | 1.0 | 6.4; 1.1 | 1.1 |
| 8 s after 160 trainers started | 1.2 | 6.5; 6.5 | 1.2 |
| 6 s after another node's restart | 1.0 | 1.0; 6.5 | 1.0 |
| the same again | 1.1 | 6.4; 6.4 | 1.2 |
| 8 s after a pause of 150 ms, soon after more trainers started | 1.2 | 6.4; 6.4 | 1.2 |

**Cause.** A node waited eight times as long for 20 s, once it had taken 64 connections in 4 s and one tick had come 50 ms late. Every start of a node or a job brings those connections, and probes count too. Any shared machine has such a tick.

**Fix.** A node with a crowd waits longer by three times the time that its ticks have lately lost, up to the same limit. That sum fades over 4 s.
The figures come from a build that logged each tick. In a storm of 320 trainers on one core, nodes lost 0.8 to 3.6 s in 4 s, and their leaders were silent for at most about as long as that. In the runs above they lost at most 0.7 s, and mostly under 0.2.

The storm of bug 1290 is no worse for it. In turns on four cores, 1,024 trainers published after 23 and 27 s, and no leader was lost. Before, it took 27 s twice, and 4 and 8 were lost. The machine had 1 to 3 s stolen in each run.

**Test.** `TestACrowdDelaysNoElectionOnceTheNodesKeepTime` was seen to fail in all three of its cases. In `TestNodesThatACrowdHasSlowedKeepASilentLeaderAndReplaceADeadOne` the crowd now makes ten ticks late, where it made one. Its checks are the same, and it still fails with no patience.
