# With seven origin nodes, a plain `Publish` stalls for over 3 s at a failover

**Fixed.** Found by a model that checked a record of clients' requests. It called plain `Publish` at every node of a real origin with three groups, and stopped, killed and paused nodes in turn. No call at a healthy node failed, and no row was wrong. But the manual gives a failover 3 s. The longest gaps between acknowledgements at healthy nodes were:

| Nodes | Fault | Before `3daad7cd` | After |
|---|---|---|---|
| 3 | SIGTERM | 0.3 s | 1.8 s |
| 7 | SIGTERM | 0.8 s | 2.5 s |
| 7 | kill or pause | 1.5 s | 3.05 to 3.4 s |

That commit stays, since [the bug that it narrows](130-frozen-origin-node.md) is a wrong answer. The Go and Python clients do not use plain `Publish`.

**Cause.** A node checks its clock before it passes a plain `Publish` to a new leader. Since that commit, a check waits for every node that has answered a question of the last 2 s. A member that has lost its leader asks all nodes, about 1 s after the death. But `AskForClocks` asked only nodes that have a seat. So a node with no seat was waited for and not asked, until 2 s after the election. The simulation shows this: the two members that stalled had last heard the two such nodes during the election.

**Fix.** `AskForClocks` asks every node. The 2 s for the dead node remain. It costs a question to each node at each tick, while a plain `Publish` waits.

**Test.** `TestSevenNodesCheckTheirClocksWithinThreeSecondsOfALeadersDeath` runs the real groups and `freeze.Members` on a simulated clock, and times the check, with no call of `Publish`. The table was not measured again.
