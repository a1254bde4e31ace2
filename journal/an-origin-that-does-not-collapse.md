# An origin that does not collapse

**The problem.** `crowd --trainers 1024 --speed 170` offers 1,256,000 rows a second, and [the origin took 585,000](the-rebuilt-origin-in-a-crowd.md), at 31 µs a row in place of 11.
Acknowledged rows waited 21 s. `auto` begins with exact rows, which cost twice as much, so every such run begins overloaded. The question was why it stayed so.

## The loops

The same collapse shows at half the size: `crowd --size 1GB --speed 340 --trainers 1024`. It was profiled with `perf`, heap profiles and goroutine dumps, on 32 cores that other work shared.
Each of these made a row dearer because the node was behind.

| loop | evidence | remedy |
|---|---|---|
| **The node took all that it was offered.** Once 128 MB were proposed, each trainer and group got a goroutine and a copy of its rows, up to 256 MB more | 18,000 goroutines on each node. The collector took 25% of the CPU, with three cycles a second and pauses of 10 to 20 ms | A window |
| Those entries fell out of Raft's cache, and were read back from the log under the node's lock | 29% of all bytes allocated | The window. It fell to 3% |
| **`auto` took the reduced rate for room on the link,** and chose finer grids | After 20 s of overload it chose exact rows again | No grid gets finer while any node holds trainers back |
| **The senders waited for cores,** so regions fell back to backlogs | A sender was always runnable, and got a tenth of a core. The link was 8 to 60% used | A throttle, while a sender is behind |
| The check for overtaking took one probe for each 8,192 rows that had passed a request | 4.5 to 6% of the CPU, against under 1% | One table for each group |
| A heap that grew was moved into huge pages | 8% of the core in `origin-overload` | No moves while trainers are held back |

**A wrong guess** was that backlogs were the main cost. They were about 15%.

## The window

| option | verdict |
|---|---|
| A smaller fixed limit | Not built. 16 MB is 0.15 s of work for a node in `crowd`, and 2 s for one in `origin-overload` |
| Limit all unanswered bytes | Not built. One stuck group would fill the limit, and hold up the others |
| Give bytes back after a fixed time | Not built. On a slow node that alone admits more than it can do |
| Limit only work that waits for a core | Not built. Most of the 128 MB was waiting for followers, or for the node's lock |
| **Limit the bytes taken since the newest request that was answered, to what the node gets through in 0.5 s** | Chosen |

Counting from the newest answer ignores a stuck group for as long as any other answers. If none does for 0.5 s, the window opens again. It is from 4 to 64 MB.
It shrinks only once it has been full for a second on a node whose cores are full, so slow disks, distant followers and trainers that step together keep their rate.
A reader waits before it checks a message, in one line for each model, so the queue forms in the sockets and the trainers. Openings do not wait.

Three things went wrong in building it.

- It first reopened whenever the mark of the newest answer had not moved. A reopening moves that mark past all that is in flight, so it then reopened for ever. A simulated slow disk held one request for 2.2 s.
- It follows the quickest group. Slower groups could still fill the 128 MB, and what then waited for room was not counted, so 4,700 goroutines came back. That now counts.
- It first shrank on any node, and allowed for a slow disk by timing the log. Asking whether the cores are full is simpler, and covers slow followers too.

## Feeds first

[Turns](taking-rows-last.md) give way only in Go's queue. The kernel shares cores equally among threads, and a sender was one of about 30.
A sender is *behind* if rows have waited on its connection for 0.2 s, and it has left its link unused for three quarters of that time. Both were measured already, for judging sick nodes.

| option | verdict |
|---|---|
| Take less whenever threads wait for cores | Not built. A busy neighbour would then hold the node at its least rate for good, though its feeds kept up |
| Take less whenever a feed is late | Not built. A full link or a slow relay would slow trainers |
| Lower a ceiling on the window by a fifth at each tick, to 1 MB, while a sender is behind and the process waits for cores at all | **Lost,** and is in `4a93fa4b`. In `crowd` the window swung between 1 and 90 MB every 4 s, and each rush overfilled the link. On [24 machines](slow-machines-among-many.md) it made publishes take 5 s |
| **Lower a rate by 30% a second, once a sender has been behind for a second on a node whose cores are full** | Chosen |

The rate stays above 8 MB a second, and rises again ever faster. A node that has slowed within 5 s does not wait that second again. Nothing is throttled for 5 s after a node has gained a group.

**Its cost.** On a node whose cores are full, a region that catches up over a link wider than one core can fill now slows trainers. So does an audit that the sender cannot keep up with.

## Writers that share hot rows

An overtaken request waited for one epoch to be refused, and its second copy for a whole further one. Epochs are now a quarter as long for 48 ms after a refusal.
Ending the epoch at each refusal was not built, since such writers would then have no epochs at all.

`go test ./bench -run - -benchtime 1x -bench HotRows -intake-groups 12` has 260 trainers. These are single runs, on six cores while the machine was quiet.

| | p50; p99, ms | origin's cores |
|---|---|---|
| no shared rows | 31; 56 | 0.95 |
| 50 shared rows, before | 81; 108 | 1.37 |
| 50 shared rows, now | 21; 30 | 1.40 |

Each such request is still sent twice. With the cores taken by other work, the median was 230 to 1,000 ms before and 750 now, against 38 to 52 with no shared rows.

## Measured

These are all the runs on a quiet machine of 32 AMD EPYC cores, one of each. **The target of 1,256,000 rows a second is missed.** `crowd` had 1,024 trainers, and 40 s were measured.
The lab counts a batch once its last group has answered, so under overload its rate is below the sum of the nodes' counters.

| code | speed; rows offered a second | the nodes' rate; the lab's | µs a row, by the nodes' rate | shared | worst delivery, s | publish p99, s |
|---|---|---|---|---|---|---|
| `741770da`, before | 170; 1,256,000 | not taken; 585,000 | 31, by the lab's | 14% | 21.5 | 52 |
| the window with its ceiling | 170 | about 850,000; 598,000 | 17 to 25 | 75% | 2.4 | 38 |
| the same, with packed entries | 170 | about 890,000; 655,000 | 17 to 21 | 76% | 4.1 | 34 |
| `9dda4689`, with the throttle | 170 | about 900,000; 648,000 | 15 to 20 | 59% | **7.4** | 34 |
| the same. The cores waited 56 s for their host | 140 | about 750,000; 567,000 | 16 to 25 | 55% | **10.3** | 33 |
| the same | 120 | 923,000, which is all that was offered | 11.75 | 95% | 2.1 | 1.09 |

At speed 120 the origin came out of its overloaded start by itself, in 25 s, and then took 10.5 to 11.3 µs a row outside audits. That run still failed its p99 of 1 s, since only 20 s are warm-up.
At 170 the machine is full: the origin takes 15 cores, the six relays 6 and the lab 6. Even at 11.5 µs the three would need 26 cores, with nothing to make up for the start.
So the spiral is gone, but a row still costs half as much again under overload, mostly for backlogs. The lab's own cost also rises, from 4 to 7 µs, and its memory grows with its queue.

The throttle of `9dda4689` let rows wait longer than the ceiling had, since any gap in the lag began its second anew. It now reacts at once if it has lately acted. **That change was not measured,** nor were the changes one by one.

| other runs | with the ceiling | `9dda4689` |
|---|---|---|
| `origin-overload`: `goodput_share`; drained and then recovered after, s; worst delivery, s | 0.87; 131 and 0; 0.15 | 0.96; 104 and 0; 0.72. **It failed,** on one false verdict |
| `slow-origin`, three runs: p99, ms | 17; 25; 15 | 24; 22; 23 |
| `crowd`, 432 trainers, 30 s measured: µs a row; p99, ms | 11.5; 109, with packed entries | not run |
| A leader of six nodes loses power twice under 256 trainers: longest stall, s | 1.26; 1.41 | 1.26 |
| The same with 12 nodes, one of them slow, and 64 trainers | | 1.39, with a p99 of 70 ms |
| Hot rows: p50; p99, ms | | 23; 31, against 29; 54 with none |

The false verdict hit the last of the three equal nodes to clear its queue, at 1.8 times as slow. Verdicts now use the limit that shedding had among nodes whose cores are all full. The scenario then passed once, at `784fc254`, on six cores of a busy machine: 1.19, drained after 76 s, and 0.5 s at worst.
Its search found only 67,600 rows a second, against 95,000 on the quiet machine, so that share is flattered.

**`IntakeOpen` in the full shape still has no figure.** Three runs gave no output in 110 to 130 s. In the one whose logs were read, the 312 nodes were still connecting after 48 s.
With 512 trainers, 12 nodes and 48 groups on six cores, all opened in 9.2 s and no leader was lost. That is 5 ms on the origin and 3 in the trainer for each pair of them, with a flat profile. So 3 s needs fewer connections.
With 80 nodes in four regions and 256 trainers on six cores, `dbe9fe4c` took 7.5 s, and the regions used more CPU than the origin. `784fc254` took 7.4 s, and 15.5 s while it shared its cores with another run.

## Next

- Begin `auto` on a grid, or choose one sooner. Every overload here began with its exact rows.
- Followers convert up to 64,000 changes to backlog entries whenever their leader falls back, or their own log is full. That was three quarters of all conversions, and most were undone by the next note.
- Find why the full shape is so slow to start.

## Not built

**Replacing waiting rows in the publishers' queues.** `origin-overload` drains without it, and [its three difficulties](queues-for-each-node.md#the-queues) stand.
