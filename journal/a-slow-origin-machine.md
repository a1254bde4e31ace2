# A slow origin machine

In runs 3 and 5 of [three million rows a second](three-million-rows.md), one machine of 24 or 32 held all trainers to 80% of their rate, and was never found sick.
Every batch waits for every group, and a trainer keeps 32 in flight. So the queue at a slow leader cannot grow past about a second, and under a second counted as harmless.

## What shows it

The records of those runs had these, for the slowest node, the next, and a usual one:

| | run 3 | run 5 |
|---|---|---|
| a publish's mean time at the node, ms | 476; 154; 63 | 355; 166; 57 |
| cores of the process | 4.9; 3.6; 2.7 | 3.7; 3.4; 2.4 |
| cores in `Ledger.Apply`, for the same rows | 1.03; 0.85; 0.56 | not profiled; 0.78; 0.52 |

| option | |
|---|---|
| Lower the harmless wait | Rejected unbuilt. Under too much load the trainers' windows gather at whichever of equal machines is last by a hair. Its groups then overload the next, which is run 2's cascade |
| Have trainers say whom their full windows wait for | The same flaw, and a client could depose a node |
| Compare the processes' CPU | A node that leads nothing uses little, so it would look well and be tried again and again |
| Read the stolen time from the kernel | Run 3's machine took 1.8 times the CPU in ten seconds when only 3% was stolen |
| Pass on one group at a time, until the queues are even | Probably the best use of unequal machines. It needs a second rule for who leads, beside the seats, and was not built |
| **A queue, and a longer time for the same work** | Chosen. The work is applying entries as a follower, by the wall clock. Every node does that whether it leads or not |

The limits are 1.4 times the median for the work, and three times the median and 50 ms for the queue. They were chosen from the table above.
Two rules keep a verdict from spreading. A node that leads more groups than the others must be slower in proportion, and none is judged so while over a third of its peers are sick.
The groups go to the quicker of the two followers.

At first, a node that stood in for a sick one was not judged at all. In run 7 such a node then lost 45% of its time to its host, and held all trainers up for 20 s.
We next tried the square root of the proportion, since a third group had slowed those machines by under a tenth. In the test's harsher model of five nodes, that let the verdict spread.

## What it gains

`freshet-lab run cost --size 128MB --speed 40 --regions 1 --copies 2 --precision auto --real-read-rate 5000 --warm-up 13m --measure 13m`, on two cores of a busy machine.
Twelve seconds in, one of the three origin nodes was moved to a third core, beside some busy loops. Each line is one run.

| busy loops | | rows a second, of 39,400 | p99, ms | mean, model s | |
|---|---|---|---|---|---|
| 5 | before | 21,700 | 7,143 | 134 | never sick |
| 5 | first attempt | 38,100 | 767 | 2.8 | sick, tried after 30 s, and sick again |
| 5 | now | 39,400 | 101 | 0.10 | sick once |
| 5 | now | 39,400 | 140 | 0.28 | sick once, and on trial in the last seconds |
| 12 | before | 47,200, catching up | 2,538 | 77 | sick after 23 s, for a wait of 4.8 s |
| 12 | first attempt | 39,400 | 123 | 0.25 | sick once |

**A wrong guess:** that a slow machine stays slow at following. Without groups, its work fitted in a time slice, and looked quick.
So it now also stays sick while its threads wait for cores more than the others' do. That does not prevent every trial.

On real machines, [runs 7 to 9](three-million-rows.md#runs-7-to-10) kept 3.08 million rows a second with one to five of 48 nodes found slow. Run 10 had too little room, and got 86% with nine of 100 out.

## A slow follower

Raft commits without it, which a simulation now checks. But it could still hold up its leader. A node's 96 MiB of cached entries were divided by all groups of the cluster, and not by its own nine.
With 96 groups that was 0.12 s of writes. What a follower lacked beyond that was read from the disk, under the lock of the whole node.
In a simulation of 24 nodes with one follower a second behind, the logs were read 135 times, and now once.
The profiles of runs 3 and 5 show such reads, with under 0.1% of the CPU. They cannot show the wait, so the gain on real machines is not known.

## Limits

- A machine with fewer cores than the others, but none slower, or with a slow network card, is found only once its publishes wait for a second.
- A verdict takes 3 to 20 s, and the trainers wait meanwhile. So it saves their rate, but not the p99 of a minute in which a machine slows down.
- If the others have no room either, the trainers are still slowed, by whichever node got the groups.
