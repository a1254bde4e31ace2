# 1290: The origin lost its leaders when a thousand trainers started

**Fixed in part.** Found by a model that read the journal, where [bug 135](135-many-openings.md) and [four failed remedies](../opening-a-thousand-trainers.md#after-the-rebuild) admit it.

**How it showed.** With 1,024 trainers starting together on cores that were full, dozens of leaders were lost, and most trainers never published.

**Cause.** The handshakes slow all nodes together, so heartbeats come late, and followers depose a leader that is no slower than they are. Each election makes every trainer send again, which slows the nodes more. The earlier remedies all tried to make the storm cheaper. None touched this loop.

**Fix.** If 64 callers connect to a node within 4 s, and one of its ticks then comes 50 ms late, it waits eight times as long for its leaders, and for its followers. That ends 20 s after the crowd. Leases are as short as before, so no promise about rows depends on it.
[Bug 1955](1955-one-late-tick-slows-failovers.md) has since made the wait depend on the time that the node has lost.
Lateness alone was rejected, since every pause would then slow the next failover. So was the crowd alone, since relays and trainers are a crowd after every restart, and a node with cores to spare is not harmed by them.

`BenchmarkIntakeOpen -origins 12 -groups 48 -shards 1 -regions 1 -hosts 0 -open-timeout 40s`, with all nodes and trainers on four cores of a busy machine, old and new in turns. Stolen time is that of the whole machine.

| code | trainers that published | after, s | times that a node stopped leading a group | stolen, s |
|---|---|---|---|---|
| before | 144; 266; 4 | not in 40 | 61; 36; 32 | 13; 8; 16 |
| with the fix | 1,024 each time | 39; 38; 30 | 4; 0; 8 | 4; 16; 3 |

**Cost.** A leader that dies in such a storm is replaced after about 7 s, and not 1.

**Test.** `TestNodesThatACrowdHasSlowedKeepASilentLeaderAndReplaceADeadOne` fails with a patience of 1. `TestACrowdThatSlowsNoNodeDelaysNoElection` guards the usual case.

**Open.** A few groups still changed leader. The count includes handovers, and they were not traced. The full shape was not run. Nothing was changed for [a restart with 10,000 tables](302-heavy-tests-that-failed.md), which was filed with this.
