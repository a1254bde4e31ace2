# A scenario of a thousand trainers

## The problem

`twenty-three-million.yaml` had never been played. It had 64 trainers that published 40 times a second, and 960 nodes. It had to become Larkfeed's shape within 2,048 cores, on machines whose data folders hold 8 GiB:
1,024 trainers that each publish once a second, 23 million rows a second, 24 shards, and links of 10 Gbit/s.

## The model

A trainer that publishes once a real second merges all that it wrote in that second. So the usual way to raise the rate, a higher speed, gains little with the reference's skew, and it scales other things too.

| | model | speed | a link | rows audited a second | rows on an origin node of 128 |
|---|---|---|---|---|---|
| Larkfeed | 3 TB | 1 | 10 Gbit/s | 3.3 million | |
| the reference, by speed alone | 99 GB | 60 | 20, unless scaled | 6.4 million | 2.3 GB, whose log and checkpoints do not fit |
| `no-skew`, by speed alone | 40 GB | 156 | 21, unless scaled | 6.8 million | 0.94 GB |
| **the reference, written 2.69 times as fast** | 40 GB | 75 | 10 | 3.3 million | 0.94 GB |

The first three lines are worked out. The last is the new setting `real_write_rate`, with a size and a speed whose product is 3 TB. Two of its 48 slices were drawn at full size, and each gave 23.18 million rows a second for the whole.

It is not Larkfeed in these ways:

- A row is published every 7 s on average, and not every 500. So a backlog merges more, and a node that starts empty has 75 times less to fetch.
- Steps keep their sizes, but a hot row takes 200 times as many between two publishes. So `auto` has larger differences to send, and the error is not comparable with that of `direct`.
- A node's rows are 1 GB and not 300, so they miss the processor's caches and page tables less.

## What the slices needed

| as it was | what it would have done | now |
|---|---|---|
| A slice was one trainer. | Each of 1,024 processes would have gone through all 156 million ids, which takes 5 s. | A machine has one slice, with its part of the crowd. |
| A batch had at most 2 MB of weights. | A step of 22,600 rows would have been six calls, with 10 rows in a part and not 59. | A crowd's step is one call. Its bytes in flight are bounded: see below. |
| Every slice had the same turns. | 48 trainers would have published at the same instant. | The slices' turns fall between one another. |
| Each slice opened 16 trainers at a time. | 768 would have opened at once. | 16 in all, or one in each slice. |
| All slices read the hosts back in one order, 12 at a time. | 135 of 147 hosts would have been idle. | Each begins at another host. |
| The origin was read back in batches of 1,000 ids. | Each would have asked 384 groups for three rows. | A batch is of one partition. |
| A result was written after the last checks. | On a cluster that has collapsed those may never end. | It is written before them too, as a failure. |

None of these was timed alone.

## The rehearsals

All had six cores or fewer, so they tried the steps and not the figures.

| origin nodes | groups | trainers | outcome |
|---|---|---|---|
| 4 | 8 | 32 | met every expectation but the rate |
| 6 | 384 | 2, with steps of full size | played to the end, starved of CPU. A step cost the lab and the client 28 ms |
| 3 | 9 | 1,024 | opened within 9 s, was overloaded, and still gave its report |
| 48 | 384 | 4 | had not finished `init` after 100 s, and was stopped. With a tenth of a core each, elections kept failing |
| 128 | 384 | 4 | did not finish `init` in two minutes |

Until a cluster is founded, each node asks all others for their ids ten times a second, and asks about every group that it has not seen led. Those questions were over half of one node's profile among the 48.

## What the first run showed of the trainers

[The run](where-the-time-goes.md) was of `683bab07`. Its last checks took 26 to 36 s. Start-up and loading took 190 s. All but two slices were done within 2 s of one another, at about 150 s, probably when one relay that lost half of its time had served their scans. The last two were on trainers' machines that lost as much.
The shares below are of three trainers' machines, profiled for 10 s each. **None of these changes has been timed at full size.**

| what was found | change | seen alone |
|---|---|---|
| **The lab held rows back.** A trainer could have 256 MiB of weights in open calls, which is 23 steps, and a call is open until its slowest group answers. In three slices that we traced, that bound was reached from 110 to 120 s, and from 170 s to the end. So one slow group then lowered the rate of all, which Freshet's client would not have done. | A trainer may have 68 steps open, once the client has taken them. | Only by a test. |
| 14% went on choosing the way to each group. Every node's heartbeat had the client look at all 128 nodes for each group whose leader it had not yet heard from. | The client keeps each group's highest claims. | `BenchmarkNewsOfALargeOrigin`: 28 ms, and then 4.2. |
| 2.8% went on clearing buffers. gRPC takes 1 MiB for a message of 47 KB, and keeps it while the node is slow. | Publishes have buffers of about their size. | `BenchmarkEncodingANodesShareOfAStep`: 15.8 µs, and then 1.8. |
| 3.3% went on growing the lab's own buffer of weights, whenever a step was a little larger than the last. | It has an eighth to spare. | No. |
| The collector's assists took 6%, with garbage held to 15% of the heap. | A crowd has 33%. | No. |
| In the first 20 s, memory grew by up to 180 MB a second, and the median slice fell 2 s behind. The origin's kernel time was 0.7 of a core higher then than later. | `warm_memory` now applies on separate machines. | No. The origin's log was writing new blocks at that time too, so the cause is not certain. |

The lab's bound was not the cause of the dips. They began at 95 and 145 s, when it was not yet reached.

A batch seemed to wait 955 ms for its trainer. That is most likely no work: a judged row waits until its last publish is answered, and then for the next step, and a call is dated by its oldest row. So once publishes take over a second, the calls' latencies are up to a second too long.

A slice also draws its model during `init` now, dials 16 hosts at a time, and opens its trainers during the load.

The changed code was rehearsed with 4 origin nodes, 4 trainers and 40,000 rows a second. On a disk that other work was also using, it failed, with a p99 of 17 s and refused lookups. A second try was stopped after its load, with the cores mostly idle and the machine waiting for that disk 65% of the time.
With the folders in memory it met every expectation but the rate, with a p99 of 46 ms. The last two had a few more commits than the first.
