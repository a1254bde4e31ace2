# The full shape, idle

## The problem

The shape that `docs/sizing.md` prescribed had never been started. The targets, for 24 origin nodes and four regions of 24 shards on one machine, were
to be ready within 60 s, to idle on 8 cores, and to publish with a p99 under 100 ms. **The first is met, and the other two are missed.**

`go test ./bench -run xxx -bench FullShape -benchtime 1x -idle 8s` runs 312 processes with 96 groups, under TLS. These are three runs of each commit, alternating, on 32 virtual cores, and cut off at 62 s:

| | cb719857 | 9c05ee36 |
|---|---|---|
| ready, s | over 62; 60.9; 57.5 | 20.3; 15.1; 16.0 |
| idle cores | not reached; 27 to 29 were busy until the cut | 20.2; 20.5; 20.2 |
| of those: origin, relays, hosts | | 10.0, 9.4, 1.1 |
| a publish of 1,000 rows, p50, ms | not reached | 2,043; 453; 289 |
| its p99, ms | not reached | 3,050; 1,187; 806 |

The first pair waited over 200 s for its cores, and is void. With under 30 publishes in a run, the p99 is the slowest. Each of those publishes reaches
nearly every relay, which then syncs its seals, so about a hundred processes share one disk with the origin's log. We did not separate that from the shortage of cores.

## What was changed

| cause | change | seen alone |
|---|---|---|
| Each node asked three others about each group twice a second, and all others ten times a second during founding. | A node without a seat asks every 10 s, and hears of a new seat from the members' questions. Nodes other than members are asked at most twice a second. | With 24 nodes, 138 questions a second for each group, as counted from the code, against under 20 in the simulation. |
| `followRelays` listed every relay for every group, 20 times a second. | Only in a cold start, and five times a second for a leader. | 13% of an origin node with 96 relays, and then 4% with 128. |
| `copyCatalog` started a goroutine for each group without a seat, 20 times a second, and each took the node's lock. | Only for the groups that it leads. | 9% of a node among 24. |
| Every node polled every node for its catalog. | Only group 0's leader does. The others ask four. | Not measured. |
| Every socket's counters were read 100 times a second. | Ten times, unless it is busy. | 26% of an origin node with 96 relays, and then 6%. |
| A member reviewed all relays' claims at each tick. | At each confirmation. | 17% of an origin node, and then 8%. |
| A relay ticked every 20 ms. | Every 50, with its other loops. | Not measured. |

## Wrong guesses

- **Heartbeats for each group** were expected to matter. With four groups led by a node they are 160 messages a second, so they were left alone.
- **JSON** in questions and answers is about a tenth of a node that has few relays, and far less in the full shape. It stays.
- Caching whether a relay has been removed gained nothing: that was already one lookup in an empty map.
- Small shapes on four cores suggested about 12 cores for the whole. On 32 it is 20. Each of 312 processes there runs a scheduler and a collector for 32 cores, which is the likely reason, and was not tested.

## A second look

Three alternating runs on another 32 cores, with `-idle 5s`. The same kind of run gave 20 cores above, so the machine matters more than these changes.

| | c7ff1788 | 6166d96f |
|---|---|---|
| ready, s | 19.8; 12.0; 13.0 | 13.5; 11.6; 10.8 |
| idle cores | 15.1; 12.9; 12.7 | 13.4; 12.4; 12.0 |
| of those in the last pair: origin, relays, hosts | 5.8, 6.0, 0.9 | 5.5, 5.6, 0.8 |
| a publish's p50, ms | 248; 202; 180 | 189; 146; 144 |
| the slowest of about 30, ms | 673; 332; 372 | 305; 248; 302 |

Publishes probably gain from relays that [sync less often](opening-a-thousand-trainers.md#the-profiles). The idle changes were small, and none was timed alone. Their shares are of all CPU, with 6 origin nodes and 96 relays:

| | share before |
|---|---|
| A relay decoded its catalog each second to check the signature. | 1.3% |
| It read `/proc/meminfo` twice in one tick. | 2.2%, now once |
| It put every relay into words to compare its file with the catalog. | 1.0% |
| Three loops woke it between its ticks, ten times a second. | not separated |

The rest of that profile is Go's scheduler and monitor thread, 27%; sending and receiving pings, 20%; the replica's tick, 12%; Raft, 7%; and the sockets' counters, 4%.
A rough fit over three shapes puts half of the cost in the connections, and half in the processes. So even silent connections would only just meet the target.

## What is left

The profiles are now flat: system calls, waking, and the collector. The cost follows the 4,608 connections between origin nodes and relays, each with two pings a second each way.
A relay imports over only about 4 of its 24. Slower pings on the others are the next step. But failover, the judging of sick nodes, loans and status all count on a ping within about a second, so each needs a new rule.
On real machines the present cost is 0.2 to 0.4 of a node's 32 cores.
