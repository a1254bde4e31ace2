# Three million rows a second

**The step passed in the eighth run,** after two fixes to the product and on a cluster of 1.4 times the cores. Ten million failed, at 8.7, and 23 million was not tried.
No run showed a wrong answer or a lost row. The first six runs come first, and [the last four](#runs-7-to-10) after them.

## The question

This was written before any machine was borrowed.

One machine of 32 cores feeds four regions at 308,000 rows a second, and then its cores are gone. It has no real network, one disk, and three origin nodes.
**Does the rate grow with the machines while four regions are fed, and does it hold when an origin leader and a relay lose power at the peak?**

The first step is ten times that rate: [`three-million.yaml`](../lab/machine/three-million.yaml). The smallest cluster that should carry it:

| | need, from the costs on one machine | machines |
|---|---|---|
| origin | 3.1 million × 25 µs is 78 cores with exact rows, before small entries and tunnels. 20 Gbit/s come in, and a small virtual machine has moved 1.4 | 24 of 6 cores |
| relays | a quarter of the rows × 3.3 µs is 2.6 cores. A shard of 3.4 GB needs 5.7 GB of a disk of 8 | 32 of 4 |
| plain hosts | the same × 2.4 µs is 1.9 cores | 16 of 3 |
| 64 trainers, and the readers | 8 µs a row is 25 cores, and they send 6.6 Gbit/s | 16 of 3 |

That is 88 machines and 368 cores. A run takes about seven minutes, or 43 core-hours.

## The runs

All had TLS, 64 trainers, 80 ms from the training site to each of four regions, four shards, and a bound of 60 real seconds. From the second on, the model was 10 GB at speed 40.
The machines were virtual, with AMD EPYC cores that their hosts shared with other tenants. Their network was a tunnel, which took 1.6 cores of an origin machine.
For that reason packets between sites had 9,000 bytes, which spares the budget about 4% of headers. The six runs took 474 core-hours.

Figures are of the minute before the faults. Failed rows and dropouts are of the whole measured time, and dropouts of the warm-up too.

| run | product | origin machines; groups | cores: origin, relay, host | outcome | million rows a second | p99, ms | mean, real s | origin, µs a row | others that dropped out | rows failed |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `09d9d624` | 24; 24 | 6, 4, 3 | spoiled by the lab, stopped | about 2.6 | | | about 27 | all | |
| 2 | `a41cdf01` | 24; 24 | 8, 5, 4 | failed, stopped | 1.1 to 1.4 | | 20 and rising | | | |
| 3 | `ec181db6` | 24; 96 | 8, 5, 4 | failed; faults not made | 2.37 | 60,185 | 6.1 | 24.3 | 0 | 0 |
| 4 | `85434fae` | 32; 96 | 8, 5, 3 | failed; started late | **3.08** | **226** | 3.4 | 26.1 | 12 | 0 |
| 5 | `c8f8ed49` | 32; 96 | 8, 8, 4 | void | 2.45 | 3,774 | 2.8 | 29.0 | 11 | 56,901 |
| 6, exact | `c8f8ed49` | the same machines | | failed | 2.36 | 7,287 | 2.7 | 44.6 | 6 | 59,953 |

Runs 3 to 6 ended by comparing every row on every host and at the origin. Their fullest windows were 0.92, 0.95, 0.93 and 0.99 of the budget.
Each but the last had new machines, so **no two of them show what a change gained.**

### 1. The lab cut every region off

`--mtu` was new, and the shaper still dropped frames over 1,546 bytes. The rehearsal had used 1500. There is now a test.
The accident was a cut of all regions at full rate, and it found two faults. Logs and checkpoints filled disks of 8 GB in a minute, beside 1.7 GB of rows, and 16 nodes exited.
After that each campaign had Raft read the whole unapplied log. `d4819842` mends both. The model was made smaller.

### 2. A group waited for its partitions' locks

A group took about 55,000 rows a second, with half of its machine idle. Our first guess was that its one core was full, but that was busy a fifth of the time.
It applied each trainer's 50 rows by themselves, under the lock of each of its four partitions in turn. So it ran only while no sender held any of them. One trainer with large batches never shows that.
`7482b26b` takes each lock once for a merged entry, and later runs had a group for each partition.

Two things made it worse. Ten nodes found themselves sick for their queues, and piled their groups on their neighbours (`cdb181a4`). And **`auto` chose no grid for 22 s.**
Its decision waits for a barrier in group 0, and gave that up after one period of 0.7 s, while the group was 3 s behind.

| option | |
|---|---|
| wait longer | The controller throws away a period that is three times too long, so it would learn nothing new |
| one barrier for each leadership | It would decide from grids that lack its own last decision |
| **keep the barrier for the next period** | Chosen. In run 3 the first grid came after a second |

### 3. One slow machine, and a lab that made it slower

One origin machine lost up to a quarter of its time to its host, and took 4.9 cores where the others took 2.7. The lab kept 128 publishes open, of which the client sends 32.
The others waited, timed out after 10 s, and were sent again: 33,873 of them. The lab now keeps 32, and no publish has failed since. Late in the run the cluster recovered, at up to 4.4 million for 5 s.

The node was never found sick. Its publishes waited 0.75 s against 0.02, and under 1 s counts as harmless. With 32 batches on their way and 40 a second, they hardly can wait longer. That was [mended later](a-slow-origin-machine.md).
We were looking into it when the faults were due, and missed them.

### 4. The origin held, and regions did not

Of 36 origin machines, the four slowest at hashing were left out. The start reached the machines 3 s after it had passed. So the lab was over its limit of lateness, and reports that it could not check the budget from the start.

The origin kept the rate. The loss of a leader held publishes up for 1.6 s, none failed, and the node led again 9 s after its restart. 99% of the rows went in shared blocks.
Europe, where nothing went wrong until the faults, had a mean of 0.05 to 0.13 real seconds.

| at the peak | cores for the process | busiest machine | its Gbit/s in; out | mean disk writes, MB a second |
|---|---|---|---|---|
| an origin node | 2.5 | 69% | 0.64; 0.59 | 167 |
| a relay | 2.2 | 82% | 0.34; 0.69 | 132 |
| a plain host | 1.1 | 81% | 0.54; 0.03 | 0 |
| four slices | 2.2 | 80% | 0.09; 0.44 | |

But **a feed inside a region that leaves forwarding does not get back.** One relay had all 48 of its feeds on raw rows, and 9 million rows waiting. Its sibling and its host refused until the writes stopped.
A connection carried 40,000 to 250,000 raw rows a second, and its 24 partitions changed by 770,000. Recording those changes also took the relay's spare cores.
In some shards it began when the unpaced first load had relays found sick. In others one relay was just on a slow machine.

A connection favours one session, so that they catch up in turn. But eight turns to one gave it a quarter of the rows, which is about what its partition changed by. It now has 32.

### 5 and 6. That was not enough

The load was paced, and relays had 8 cores. No machines were left out, and some lost a third of their time. One of those was an origin node, and set the rate of run 5.
In run 6 the busiest origin machines were short of cores with little stolen.

Sixteen relays had raw feeds 50 s into run 5. So **neither the 32 turns, the pacing nor the cores were shown to gain anything.** In run 6 the load took three minutes, hosts dropped out during it, and relays were sick in the warm-up.
In each run one region refused rows, and it was not the one whose relay lost power. That relay was not ready again while the writes lasted in run 4, and in neither of these were all hosts ready at the end.

## The second question

This too was written before any machine was borrowed for it.

A [slow origin machine](a-slow-origin-machine.md) now gives up its groups, and a feed inside a region has been changed to catch up. Both were shown on one machine only, with loops and pauses in place of slow neighbours.
**Do they hold on unequal machines at 3 million rows a second, so that the step passes? And what does a row then cost, with `auto` and exact?** One machine carries a seventh of that rate.

The first shape left a machine at half speed no room: usual relays were 75% busy in run 4, hosts 70%, and origin nodes 60%. The limits, the model, its speed and the faults stay. The cluster is the smallest in which a usual machine should be under half busy:

| | cores that one should use, with its tunnel | machines |
|---|---|---|
| origin, with two groups each | 3.0 | 48 of 8 cores |
| relays, in 8 shards | 1.9 | 64 of 5 |
| plain hosts | 1.1 | 32 of 3 |
| trainers and readers | 3.6 | 16 of 8 |

That is 160 machines and 928 cores. Starting them takes 50 core-hours, and each run 110.

### The third question

Run 7 kept the rate and the regions, but its faults came too late to count, and machines with stolen time spoiled its p99.
**Does the final product hold through the faults, what is its p99 on machines that get their cores, and what do exact rows cost there?**
The cluster is the same, but 60 origin machines are started, and the 12 that hash least while all machines are busy are given back before the run.

### The fourth question

Run 8 passed. **Does an origin of 100 nodes and 200 groups take 10 million rows a second at no more CPU a row, and does a shard keep up with a million,** as one would have to at 3 TB?

Three and a third times run 8's cluster is 3,060 cores, and the pool lends 2,048. So this one has less room: 100 origin machines of 8 cores, 80 relays of 7, 40 plain hosts of 4, and 64 trainers' machines of 5.
That is 1,840 cores, and about 400 core-hours for one run. None is left out for being slow. We expect it to keep the rate, and to miss the p99.

## Runs 7 to 10

They took 178, 187, 110 and 404 core-hours. Runs 8 and 9 had the same machines. The figures are as in the first table.

| run | product | outcome | million rows a second | p99, ms | mean, real s | origin, µs a row | others that dropped out | rows failed |
|---|---|---|---|---|---|---|---|---|
| 7 | `aa8e2b3d` | failed; faults too late | 3.08 | 485 | 0.046 | 33.9 | 0 | 0 |
| 8 | `40f96cd5` | **passed** | 3.08 | 168 | 0.036 | 31.0 | 0 | 0 |
| 9, exact | `40f96cd5` | void; started late | 3.08 | 208 | 0.85 | 39.8 | 0 | 0 |
| 10, ten million | `0a896ec2` | failed | 8.73 | 1,583 | 1.1 | 26.6 | 11 | 0 |

The [feeds](catching-up-under-load.md) and the size of a shard changed together, so **these runs do not show what each gained.** Run 10 suggests that the smaller shards were needed.

### 7. The regions held, and a slow heir did not

The mean fell from 3.4 s to 0.046. One origin machine lost half of its time to its host. It gave up its groups 6 s into the run, and did no more harm.
Four others were found slow in the first 13 s, and were back within a minute. But a node that had taken a third group lost up to 35% for some seconds, which spoiled the p99.
Later it lost 45%, and held the trainers to as little as 1.9 million. A node that stood in [was not judged](a-slow-origin-machine.md) then.

A script of ours waited for its own sampler of metrics, so the faults came after the writes had ended. We had added the sampler and not rehearsed it.

### 8. A pass

The screening showed less than we had hoped: 602 to 811 hashes, and almost no stolen time. These may simply have been quieter hosts. The worst origin machine lost 13% in the run, against 57% in run 7.
One was still found slow in the measured minute, at 2.1 times, and the p99 held through its handover. Over the whole run, faults included, the p99 was 339 ms.

The loss of a leader stalled publishes for 1.7 s, and the node led again 7 s after its start. The relay loaded its disk for 5 s, and was ready after 35. 99.7% of the rows went in shared blocks.

| at the peak | cores for the process | busiest machine | its Gbit/s in; out | mean disk writes, MB a second |
|---|---|---|---|---|
| an origin node | 2.0 | 60% | 0.43; 0.50 | 125 |
| a relay | 1.3 | 70% | 0.15; 0.16 | 68 |
| a plain host | 0.8 | 60% | 0.15; 0.01 | 0 |

We had suspected the origin's disks after run 4. Its records show a steady 80 MB a second, and a checkpoint of some seconds twice a minute, on a disk that was half idle. They were left alone.

**More origin nodes make a row dearer.** A node took 2.5 cores for 96,000 rows a second in run 4, and 2.0 for 64,000 here. If that is a line, a node costs 1 core and a row 16 µs.
Every node gets a message for every batch of every trainer, whatever its share. So large machines should do better than `freshet plan` says. The two runs differ in code and machines, and the plan does not count on it.

### 9. Exact rows

It met every expectation, but the lab counts it as void. We allowed 25 s for the start to reach the machines, and that took 28, much as in run 4. So the first 4 s of the warm-up were late, and their bytes were not counted.
It was not run again, since that would have shown nothing new.

### 10. Ten million

We had expected it to keep the rate, and were wrong. It reached 10 million for 5 to 15 s at a time. The CPU for a row did not grow with the cluster.

In the measured minute, 8 to 10 nodes led nothing. Over the run there were 36 verdicts, on 22 nodes. It was no collapse, as run 2 was, but some node always had a queue.
That was one with a third group, which is half as much again, or a slow one that had just been given its groups back. At this bound, a back-off begins at 30 s.

Twenty-one of the 80 relays had raw feeds at some time. In one shard that we traced, a relay took 3.5 cores where its sibling took 2.2, and that sibling fell up to 107 s behind.
A slow origin node also still finds relays sick for what it could not send them, in ones and twos. The relay that lost power was ready only when the writes had ended.

### What 23 million would take

| | origin | relays and hosts | trainers | cores | core-hours for one run |
|---|---|---|---|---|---|
| with the room of run 8 | 2,880 | 3,120 | 960 | 6,960 | about 2,500 |
| with that of run 10, which was too little | 1,820 | 1,640 | 730 | 4,190 | about 1,200 |

The pool lends 2,048 cores. In run 10 the busiest machine used 37% of its memory, and sent 1.1 Gbit/s.

## What to try next

- Give each origin node six groups or more, or pass on one group at a time until the queues are even.
- Have a slow node's trial carry all of its groups. One group of two proves little.
- Find what holds a relay back at 870,000 rows a second while a quarter of its machine is idle.
- Run the first step on ten machines of 32 cores, to see whether a row then costs under 23 µs.

## The lab's own cost

The target is 3 µs a row, and it is **missed**: the slices took 9.7 to 15.3, with Freshet's clients in them. In their profile no part is large. Training is an eighth, and the rest is mostly the clients, TLS and waking threads.

On one machine the lab's readers had never used direct connections, because its dialer switched them off. `client.Dialer` keeps them.
These are single runs of `cost --size 128MB --speed 50 --regions 1 --copies 2 --precision auto`, measured for 15 s on four cores of a busy machine. At 49,000 rows a second, lookups are most of the cost.

| µs a row | by gRPC | with the change |
|---|---|---|
| direct connections, when a cancelled call still closed its own | 18.1 | 20.5: each hedge cost a TLS handshake |
| direct connections | 20.8 | 17.7 |
| those, and goroutines that are used again, at a quieter time | 14.2 | 11.5. Growing stacks fell from 4.9% of the profile to 1.6% |

With many slices, each now probes a host less often, and they take turns. Otherwise 64 would have made 2,500 calls a second to every host. Together they still probe it every 15 ms.

## Tests replaced

`TestTheTwentyGigabyteScenarioIsValid` became `TestTheScenariosAreValid`, which checks that file and three more.
