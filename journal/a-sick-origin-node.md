# A sick origin node judges itself

A dead origin node cost no lookup. One that ran for 400 ms of each second, or whose large packets did not reach the regions,
made every region refuse. It answered Raft's heartbeats, so it kept its groups, and a third of the partitions stood still.

Leading is an origin node's only job. The feeds, the share of the links and the witnessing of loans all follow the groups' leases.
So the remedy was at hand, and promise 3 needed no new rule. The questions were what to measure, who decides, and how a node comes back.

## What to measure

| measure | outcome |
|---|---|
| Bytes sent against what the budget's gate allowed | Rejected unbuilt. A node that stutters loses its lease, so its gate allows nothing, and it looks perfect. |
| Acknowledged bytes against the share that its groups are worth, with a fixed limit | Lost. On a narrow link all three nodes were found sick. It is kept as the mutant `slow-link-makes-origins-sick`. |
| The same, against the other nodes on that link | Kept. It notices a total stall in about 3 real seconds at speed 10. |
| The frontiers' ages at the relays | Kept as a backstop. On a full link they sit near the target by design, so it says nothing until a part of the margin has gone. It rests for a target after an overload, when it once named two sound nodes. |
| Its own pauses, disk and commits, against the other nodes' | Kept. They still show when the node leads nothing, so they spare it hopeless trials. |

Findings fill a leaky bucket in proportion to the shortfall. So a total stall is acted on soonest, and a noisy second counts for little.

I guessed wrong five times, and the lab showed each:

- **Acknowledged bytes are not progress.** With the relays' large packets lost, the node sent its full share for 18 real seconds, on connections that
  broke every four. No ping came back, so nothing was proved fresh, and the worst row reached 809 s. Bytes now count only while the far end is heard. The backstop was added for whatever is next.
- **TCP on a bad link is not just unfair, it stalls.** With a link narrowed to a twentieth, or losing 30% for all, nodes were found sick three times in 50 minutes: "0% against 2%".
  Now a finding is weighted by the square of how well the others do.
- **A very slow card is nearly a cut.** Raft removed the node at once, but it heard no answers, so it had nothing to compare itself with, and status named it for only 54% of the time.
  Reports now ride on questions and not on answers, so they reach a node that cannot send.
- **A busy disk is not a slow one.** During a first load, one node's writes waited 349 ms against another's 28, on the same disk, and it was found sick.
  Waits are now compared with the others' mean, and a short one must last longer.
- **A trial can pass with no work done.** A node with 500 ms of delay was never up to date enough to be handed its group, and called itself well. The trial's clock now runs only while it leads.

### One rack

An audit then lost one node's large packets to both relays of one shard. That shard refused, and nobody was named: the node's other connections took up
the spare budget, so its link looked full, and its groups' freshest partitions were on time. The comparison is now also made for each set of relays that hold the same partitions.
It takes all of the set to fail, since any can import, and another node that gets at least a full packet a second through, since pings pass where rows do not.
The other nodes may lead nothing in that shard, so they probe it. Only it: probing all 48 relays for as long as one shard is dead would waste the link.
Comparing each partition's age was rejected unbuilt, since it says nothing until the margin is being spent.

## Who decides

*The leader of group 0,* through its log, would give one verdict, but may be the sick node. *Each node judging the others* gives three verdicts
that can differ, so that one node hands over what another takes away, and a deaf node accuses everyone. Neither was built.

*Each node judges itself,* in the loop that sends its heartbeats. One that cannot run that loop is dead to Raft already. One that can may still be unable to hand over:
a transfer first sends the rest of the log, which is what does not get through. So after 2.5 s it stops its heartbeats, if both other voters are up, and campaigns last.

A relay can be slow to one node on purpose. Evidence from one relay therefore counts half, and not at all while another node is sick or lately was.
Without that rule, a relay that turned on each node in turn left one node leading everything (the mutant `one-relay-deposes-origins`).

## Coming back

Trials alone lost. On a fake clock, an hour without large packets gave 6 verdicts, so 11 moves of a group, against 1 with probes (the mutant `sick-origin-sends-no-probes`).
Probes fit in the floor that every node keeps, which is half a percent of the link. That shows loss and a wrong MTU, but not a path that is merely slow.
For that there is still the trial, with its back-off.

## A trainer that cannot reach the leader

To the leader this is an idle trainer. Comparing rows taken would not do, since a trainer that waits for one group publishes to none.
But every publisher watches every node, so a node that has fewer steady watchers than both others is cut from one. For lost large packets the client must break the connection,
which `TCP_USER_TIMEOUT` does. Publishes then stall for about 24 real seconds, where they stalled for as long as the fault lasted.

## Status

`freshet status` asked the quickest node. If that was the one cut from its site, it called the two healthy ones down. It now prefers a node that reaches most others.
And after a cut of two minutes, a node stayed "down" for as long again, since TCP had backed off. The same user timeout mends that.

## Results

`sick-origin` at 32 MB and speed 10, with one shard, on 8 cores: one run on direct links to two regions, and one in a mesh of three at 0.4 of the budget. Times are model seconds.

| fault | rows failed at `5d53c00` | now | named after, direct; mesh | moves of a group |
|---|---|---|---|---|
| stutter | 1.6 million | 0 | 61; 60 | 2 |
| large packets | 2.0 million | 0 | 41; 43 | 2 |
| cut from its site | not run | 0 | 25; 21 | 1 |
| slow card | not run | 0 | 24; 29 | 1 or 2 |
| loss of 30% | not run | 0 | 54; 86 | 2 |
| slow disk | not run | 0 | 41; 42 | 2 |

The worst row was 641 s old on direct links and 723 s in the mesh. The baseline ran on a busy shared machine, on direct links only.
`direct`, `lossy`, `leader-failover`, `slow-link` and `storm` named no origin node, in one small run each.

## When every node is short of CPU

On a machine with no CPU to spare, each node did worse than the others now and then, and the one that had inherited a sick node's groups did worst.
A mesh of three regions at 32 MB, confined to two cores of a busy machine, gave six verdicts on origin nodes in two minutes, named nine nodes in all, and failed 3,978 rows.

Demanding longer evidence would also slow every true verdict, and there is little time to spare. Giving no verdicts on busy machines would miss real sicknesses there.
So each node reads from the kernel how long its threads wait for a core, and reports that as its *slowdown*. If a healthy node is about as short, only gross evidence counts.
Three more such runs gave no verdict on an origin node. The relays' side is in [their journal](sick-relays.md#when-both-relays-are-short-of-cpu).

My first rule counted a shortfall only if the connections also stalled or retransmitted, since a lack of CPU does neither. It missed a card that lost 30%:
on a thin link a connection sends two segments in a bad second, and often both arrive. Now the bytes are compared, and not the shares, because equally starved nodes
deliver about as many bytes whatever they lead. That card was then named after 118 s, on cores that were 87% busy.

## Echoed probes

With the *relays'* large packets lost, probes got through, so the node was tried again and again. One group moved five times, and the warning outlasted the heal by 10 minutes.
Relays now answer a probe with a full packet. In one run of 18 minutes, a group moved twice, and the warning ended 301 s after the heal.

## Known limits

- A path to one shard that is slow but not stalled was noticed only if another node had rows for that shard. That was [bug 77](bugs/77-slow-path-from-the-only-feeder.md).
- A path that is merely slow passes the probes, so it is still tried again and again.
- Shares follow groups, and a sick node's groups all go to the next seat, as a dead one's do. That node then does twice the work.
- A shortage of CPU is seen only on Linux, and not if it is a hypervisor that takes the time.
- If all nodes that lead are sick on the same link, and no worse than each other, none is named.
