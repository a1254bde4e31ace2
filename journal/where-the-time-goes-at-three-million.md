# Where the time goes at three million rows a second

This is [run 8](the-full-rate.md#run-8-fresh-once-it-has-settled) of `three-million.yaml`, on `ce49b0dd`. **It is not the full size:** it has an eighth of the rate, and a model of 8 GB. [The earlier table](where-the-time-goes.md) is of the full rate, before the work on slow followers.
The 83 machines were virtual, and had no AVX-512. Their network is a tunnel that takes their own cores. An origin node and a relay lost power from 120 to 140 s.

**The origin's tail is short now, and the regions' is long.** A typical batch took 60 ms, and the slowest 1% 303. Three relays and a host lost half their time or more for long, and they set the rest.

The first two rows were added by hand. The others are part of what `freshet-lab table` printed. Shares are of the cores' time, until 90% of a phase's machines had finished.

| what | machines | half, or typical | 90% | last, or slowest 1% | computing | sending | on disk | stolen | idle | queued for a core | the last ones, and why |
|---|---|---|---|---|---|---|---|---|---|---|---|
| **The writes of 210 s, until all were acknowledged** | 8 trainer | 211.9 s | 212.1 s | **212.1 s** | | | | | | | |
| **The limit: the least time for those rows** | 75 nodes, 391 cores | | | **53 to 63 s** | | | | | | | [counted](#the-limit), and not measured |
| Start-up, until the groups have leaders | 24 origin | 4.7 s | 5.4 s | 5.6 s | 8% | 13% | 0% | 16% | 63% | 5% | origin-22, 5.6 s (more work: 1.3 times as much, 24% busy) |
| Publishing the model | 8 trainer | 14.3 s | 14.9 s | 14.9 s | 13% | 25% | 0% | 9% | 53% | 8% | slice-11, 14.9 s (a slower machine: 11% stolen, 53% busy) |
| From then until the model is held | 32 relay | 34.7 s | 36.7 s | 36.9 s | 20% | 22% | 1% | 7% | 49% | 11% | asia-relay-1-1, 36.9 s (a slower machine: 10% stolen, 57% busy) |
| From then until the model is held | 19 host | 34.7 s | 36.8 s | 36.8 s | 18% | 19% | 0% | 3% | 59% | 10% | asia-host-1-1, 36.8 s (waiting for others, 39% busy) |
| From then until it has been read back | 8 trainer | 72.5 s | 80.5 s | 80.5 s | 21% | 20% | 0% | 6% | 52% | 19% | slice-28, 80.5 s (waiting for others, 56% busy) |
| **The 59 s before any fault:** 3073014 rows a second acknowledged, 3071518 in calls that ended | 8 trainer |  |  |  | 37% | 27% | 0% | 4% | 33% | 56% | the busiest is slice-28 (waiting for others, 76% busy) |
| meanwhile | 24 origin |  |  |  | 29% | 27% | 3% | 5% | 36% | 22% | the busiest is origin-5 (more work: 1.6 times as much, 73% busy) |
| meanwhile | 32 relay |  |  |  | 34% | 21% | 2% | 9% | 33% | 21% | the busiest is asia-relay-0-1 (a slower machine: 61% stolen, 90% busy) |
| meanwhile | 19 host |  |  |  | 21% | 17% | 0% | 6% | 54% | 14% | the busiest is europe-host-1-1 (a slower machine: 19% stolen, 63% busy) |
| A batch waits for its trainer | 8 trainer | 0.94 ms | 3 ms | 10 ms |  |  |  |  |  |  | slice-28, 16 ms (waiting for others, 76% busy) |
| A batch's publish, to its last group's answer | 8 trainer | 60 ms | 167 ms | 303 ms |  |  |  |  |  |  | slice-28, 342 ms (waiting for others, 76% busy) |
| · waits for the epoch's end | 24 origin | 7.8 ms | 21 ms | 44 ms |  |  |  |  |  |  | origin-23, 59 ms (a slower machine: its probe takes 1.3 times as long, a slower machine: 10% stolen, more work: 1.3 times as much, 72% busy) |
| · is committed and applied | 24 origin | 10 ms | 24 ms | 62 ms |  |  |  |  |  |  | origin-2, 169 ms (waiting for others, 55% busy) |
| · · is written and synced | 24 origin | 0.88 ms | 3.7 ms | 13 ms |  |  |  |  |  |  | origin-11, 31 ms (waiting for others, 71% busy) |
| · waits for the node's other groups | 24 origin | 6.6 ms | 26 ms | 54 ms |  |  |  |  |  |  | origin-23, 62 ms (a slower machine: its probe takes 1.3 times as long, a slower machine: 10% stolen, more work: 1.3 times as much, 72% busy) |
| A lookup, without the network | 19 host | 0.076 ms | 0.24 ms | 2.3 ms |  |  |  |  |  |  | europe-host-1-1, 8.3 ms (a slower machine: 19% stolen, 63% busy) |
| Delivery: the age of a node's oldest frontier | 24 origin | 423 ms | 451 ms | 531 ms |  |  |  |  |  |  | origin-18, 1.2 s (waiting for others, 70% busy) |
| Delivery: the age of a node's oldest frontier | 32 relay | 966 ms | 13.9 s | 99.7 s |  |  |  |  |  |  | asia-relay-0-1, 117.7 s (a slower machine: 61% stolen, 90% busy) |
| Delivery: the age of a node's oldest frontier | 19 host | 1.0 s | 2.7 s | 21.8 s |  |  |  |  |  |  | europe-host-3-1, 23.0 s (waiting for others, 40% busy) |
| After the fault, until publishes are as quick | 8 trainer | 4.6 s | 5.3 s | 5.3 s | 36% | 26% | 0% | 6% | 33% | 56% | slice-18, 5.3 s (waiting for others, 63% busy) |
| After the fault, until as fresh | 24 origin | 0 ms | 3.8 s | 51.0 s | 29% | 27% | 2% | 5% | 36% | 22% | origin-1, 51.0 s (a fault: it was started again) |
| After the fault, until as fresh | 32 relay | 12.8 s | 21.9 s | 140.8 s | 35% | 22% | 2% | 9% | 31% | 23% | asia-relay-0-1, 140.8 s (a fault: it was started again) |
| After the fault, until as fresh | 19 host | 11.9 s | 21.8 s | 21.8 s | 20% | 17% | 0% | 9% | 52% | 15% | asia-host-1-1, 21.8 s (a slower machine: 9% stolen, 52% busy) |
| After the last step, until all is acknowledged | 8 trainer | 1.9 s | 2.1 s | 2.1 s | 30% | 33% | 0% | 1% | 36% | 39% | slice-24, 2.1 s (waiting for others, 65% busy) |
| From then until all is held | 32 relay | 1.4 s | 1.6 s | 47.4 s | 13% | 10% | 1% | 9% | 65% | 8% | asia-relay-0-1, 47.4 s (a slower machine: 59% stolen, 87% busy) |
| From then until all is held | 19 host | 1.4 s | 1.7 s | 9.5 s | 10% | 10% | 0% | 5% | 72% | 6% | asia-host-0-1, 9.5 s (a slower machine: 33% stolen, 61% busy) |
| From then until all has been read back | 8 trainer | 61.3 s | 62.8 s | 62.8 s | 20% | 20% | 0% | 2% | 58% | 21% | slice-18, 62.8 s (waiting for others, 38% busy) |

The rows on delivery include the end of the rough first minute. Those after the fault count until a machine is within twice its own median, which later changes of leader also put off.

## The limit

It is counted [as before](where-the-time-goes.md#the-limit), for 647 million rows, and the floors were not timed again. The measured columns are from 60 to 115 s.

| µs of a core for each row | floor | outside Freshet | Freshet, measured | cores | least time |
|---|---|---|---|---|---|
| origin, three copies | 3.7 to 6.4 | 10.0 | 20.2 | 168 | 53 to 63 s |
| relays and hosts, 12.75 copies | 7.5 to 9.3 | 10.4 | 27.0 | 223 | 52 to 57 s |

So the run took **3.4 to 4.0 times the limit.** The workload sets that pace, and a third of the cores' time was idle. To come within twice, the same job must run on a little over half of these cores.

## What stands in the way

1. **A trainer that starts at its full rate sets off a storm of moves** ([bug 1911](bugs/1911-groups-move-in-a-storm-at-the-start.md)). Leaders changed 83 times in the first minute, and hosts' oldest frontiers were over 10 s old for most of it.
2. **Each later change of leader makes its partition 2 to 5 s old,** in every region at once. That was read from the times of the moves and of the peaks, and not traced.
3. **A relay that loses 60% of its time cannot apply its shard.** It had 1.4 of its 5 cores for Freshet, where a sound one used 2.2. Its sibling takes the import and its hosts stay fresh, but it refuses its own lookups after a bound. The relay that lost power was such a machine, and was not ready while the writes lasted.
4. **A batch waits for the slowest of 24 nodes.** No stage's slowest 1% is over 62 ms, and the batch's is 303.
5. **The cost of a row** is three to five times its floor at the origin, and the tunnel adds half as much again.
