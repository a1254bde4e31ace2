# Remembering slow machines, and leaving them cheaply

**The problem.** On 24 virtual machines [the publish p99 was 270 to 380 ms](the-full-rate.md#runs-2-to-4-no-collapse-and-no-pass), against a limit of 250. A fifth of the machines lost 20 to 50% of their time to their hosts, in bursts.
Slow nodes gave up their groups, took them back within seconds, and were slow again. The waits before a group came back followed the staleness target, so in those runs the first was 3 s, and a verdict was forgotten after 30 s.

## Who leads

`BenchmarkRobbedMachines` in package `fitness` plays the real judges on machines that are queues. A fifth lose 30 to 60% of their time, for 20 s in every 50. **The bursts are our invention, and the model leaves out followers and the cost of a handover.**
Each figure is the mean of three clouds, over five minutes: the p99 in ms, the part of the batches that took over 250 ms, and the handovers.

| | 24 nodes | 128 nodes |
|---|---|---|
| before | 315; 1.5%; 66 | 14,300; 61%; 389 |
| a probation, and heirs with sound machines first | 289; 1.05%; 40 | 582; 6.2%; 205 |
| and stolen time as evidence | 223; 0.84%; 27 | 608; 7.4%; 162 |
| and shedding sooner while the queue grows | 143; 0.26%; 28 | 493; 4.9%; 163 |

- **A probation** is in real time. It lasts 20 s, four times as long after each relapse, up to 15 minutes, and halves in each 10 minutes without one. A slow second adds 10 s, so that noise cannot keep a sound machine out for ever.
  Groups then come back 5 s apart. A trial ends at the first glance that shows a queue.
- **The record yields to need.** A group comes back early if it queues at its stand-in. So nodes that only serve a probation do not count toward the third that may be out.
- **Stolen time** comes from `/proc/stat`, as a part of the time that the machine wanted, and is compared with the other nodes' median. It does not vanish when the node leads nothing. It saves a fifth to a third of the handovers, but at 128 nodes no latency: a machine that is kept out lengthens others' queues.
- **An heir** that is robbed, has shed groups or has a queue comes last, and a group that has only such heirs is shed last.

On one machine, one of six nodes was held to 40% of its CPU for 3 s in every 12, six times, at 59,000 rows a second. The old code took its groups back once and was slow again, and the new code did not.
The p99 was 110 and 94 ms, and the longest stall 1.5 and 0.9 s. That is one run of each, on four cores that were 80% busy.

## What a handover costs

`BenchmarkHandOver` in package `origin` gives the slowest publish around each of twelve moves, on idle nodes.

| | median | worst |
|---|---|---|
| before | 96 ms | 244 ms |
| a client forgets its pauses when the leader changes, and does not pause after the refusal that only brings it the new leader's clock | 93 | 101 |
| and a new leader is announced at once, not one or two ticks later | 4 | 15 |

The Python publisher gains only the second. It still pauses as before, for up to 200 ms.

A starved node also took up to 2 s from shedding a group to moving it, since it waited for its followers' next answers. It now goes by their last ones, and that took 40 to 620 ms.
`slow-origin` does not show a gain. On four busy cores at speed 40, its p99 was 40 and 137 ms before, 642, 872 and 165 on the way, and 225 and 239 after. Its p99 is about one stall, and the cores were 71 to 92% busy.

**The link's share was left alone.** A new leader waits 0.63 s for its lease, 0.5 s for the budget to settle, and 0.5 s for each former holder's late bytes. Each of these carries the proof of promise 3, for a former leader that may be paused.
A group's rows thus wait for at most about 2 s, which at one move a second among 384 groups adds 0.005 s to the mean, if the link has room to catch up. A leader that gave its lease back could save the first wait.

## What 128 machines showed

The first run at 23 million rows a second had the probation and the quick announcement, in `683bab07`. Its logs have 544 groups shed, on 104 nodes, and 125 leaders that stepped down, each of which stopped a group for 1.1 to 2 s.
From 45 s on, 48 to 61 nodes were sick or shedding at once, and up to 41 groups were led by a node that wanted to be rid of them.

| what the logs show | cause | change |
|---|---|---|
| Leaders stepped down 2.5 s after shedding, though a sound follower was up | A follower said that it could take over only if it had been confirmed as current within 0.6 s, which a slow leader prevents. The simulation reproduces this; the logs cannot confirm it | It also says what it could do once it is current, and a leader that is held up goes by that |
| A robbed leader kept one group for 20 to 30 s, and all trainers waited behind it | Its fit follower could not catch up, since it took proposals faster than it sent them | It takes none for up to 2.5 s while that follower catches up. It steps down only once its log has stood still |
| Two such leaders were elected again | They stood for election beside the other unfit members | They stand last |
| 240 groups came back early, and most went again | Under overload every stand-in had a queue of 150 ms. **This was our own new rule** | The queue must be three times the usual one, and a sixth of the probation must have passed |
| Half the sheds were of machines 1.4 to 1.9 times as slow, or had no stolen time | | If every heir has a queue or is slow, it takes 2.8 times. A group that is stranded on a far slower machine goes back, even to a slow one |

The model gives the same figures after these changes (143 and 494 ms), and they were made without a run on many machines. The order of the election and the later step-down have no tests of their own.

**A wrong guess:** that machines with neighbouring numbers share a host, since the worst groups were on such nodes. That is only because a new cluster seats neighbours together.
`5d9f3a08` seats them a quarter of the ring apart. But the neighbours' stolen time was not correlated (-0.13 to 0.09), and as many groups would have had three robbed members: 21, against 18 or 19. It was removed.

## What is left

- **A group with two robbed followers is slow whoever leads it.** In that run such groups committed in 279 ms at the median, against 48. Seats do not move for slowness, and a slow follower does not prefer the groups that need it for a quorum.
- Each machine's first burst still delays all trainers for a second or two. With 128 machines that alone is over 1% of the time, so the model misses 250 ms there.
- After these changes `sick-origin` at 32 MB failed no row, and [missed one limit of ten](bugs/1162-warning-outlasts-lost-packets.md), for a warning that has nothing to do with them.
- [The second run on 128 machines](where-the-time-goes.md#run-2) had 11 step-downs and half as many groups shed, but a longer tail.
- A node that sheds two groups within a second may give both to one heir, whose report is that old.
