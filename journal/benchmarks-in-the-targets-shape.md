# Benchmarks in the target's shape

**The problem.** `cost` has one trainer and one reader for each region, and plays a steady rate. Rough experiments with hundreds of trainers, a slow machine and bursts had shown
an origin that collapses, and hosts that stay collapsed. Nothing in the repository could show either, so no remedy could be measured.

The scenarios `crowd`, `slow-origin`, `origin-overload` and `lookup-overload` were built on a branch from `cce6a6c3` that leaves the product unchanged.
**The reference is `b66370e3`,** the last commit of that branch, which also has [the shard's benchmark](the-shard-benchmark.md). Later ratios are measured against it, in turns, three times each.
[lab/README.md](../lab/README.md#many-trainers) and [lab/README.md](../lab/README.md#overload) define them. [A cheaper lab](a-cheaper-lab.md) has the work on the lab's own cost.

## A crowd of trainers

| option | verdict |
|---|---|
| Train each model second as before, and let each trainer's queue leave once a real second | The experiments did that. One lock covers all queues. Rows wait half a second in the lab, and 5% of the writes merge there, so `published_share` had to be allowed 0.85 |
| Give each trainer a generator of its own | Not built. A workload whose hot rows move would hand rows from one trainer to another |
| **Draw the writes for the whole model, and make them in each trainer's step** | Chosen. The rows written are exactly those of one trainer with the same seed. Each trainer has its own lock, a step is due at one moment, and the limit stays 0.98 |

Latency is followed for each write. Taking a batch's oldest row for all, as `cost` does, would let one row that had waited add a second to 1,800 others.
It would also leave out the writes that were replaced while they waited, which are the slowest. `cost` keeps its own rule, so its figures compare with earlier ones.

**A timeout made its own collapse.** At first a trainer in a crowd gave a publish 10 s, as the lone one does. In `origin-overload` the origin then served 0.48 of its rate in the burst,
and never recovered: 49,000 publishes timed out, and none was acknowledged in the minute after the run, so the last checks could not be made.
But after 15 s of threefold load, any origin that serves in order has a queue of 30 s, and would fail every publish. A trainer now waits as long as it takes, and the last checks run.

## Overload, by a measure that moves

A fixed rate would overload today's product on one machine, and nothing on a faster one. So the warm-up searches for the highest rate that is sustained, by the rule of `cost`.
A plain bisection trusts every failure. One stall at a low rate would then make the burst too small, and `goodput_share` too good. So the steps never fall below 5%,
and the search goes on until its time is up, which lets it climb past an accident. A run fails if the search found no rate that fails within 20% above the highest.

The nodes under test share one core, as in the experiments. With a core for each host, the burst would need an estimated 15 cores of readers. Sharing couples the nodes, and gives each `GOMAXPROCS=1`.

For `slow-origin`, busy loops on a node's core give it a share that depends on how many of its threads are runnable, and stopping and waking it every few milliseconds would cost it CPU.
Neither was built. A cgroup's quota gave 0.40 of the need in each run. Only version 1 of cgroups is supported, since no machine at hand had the other.

`healthy_rate_share` is a mean over the 30 s. Trainers that stall for some seconds and then catch up lose only the writes that merged, so read `publish_p99_ms` beside it.

## A new machine's memory

The first five runs of `crowd`, on two new virtual machines of 32 cores, all collapsed: to 104,000 to 377,000 rows a second, at 45 to 144 µs a row.

**A wrong guess** was the start. `auto` begins with exact rows, which cost twice as much, and the full rate comes at once. `539112a1` raised the rate over 12 s.
Both runs with it held until the rate was full, and then collapsed as the others had. It was removed.

On a third machine, 70 GB were written once before the runs, which took 250 s: 14 µs for each page, which the machine's host had to supply. Nothing collapsed there:

| lab, with 14 s of warm-up and 26 measured | speed | outcome | rows a second | origin, µs a row | publish p99, ms | lab, µs a row |
|---|---|---|---|---|---|---|
| the experiments' | 100 | failed | 761,909 | 18.66 | 1,529 | 7.4 |
| this one | 100 | passed | 771,946 | 18.56 | 114 | 4.8 |
| the experiments' | 100 | failed | 768,729 | 18.67 | 1,013 | 7.1 |
| this one | 70 | passed | 544,281 | 22.39 | 68 | 5.0 |
| this one | 50 | passed | 392,601 | 25.12 | 36 | 5.7 |

So the two labs ask the same of the origin. A run grows by some tens of GB in its first seconds, and the likely trigger of the collapse is page faults in the servers.
The machines differed too, so that is not proved. The four scenarios now write to 20 times the model's size before the clock starts (`warm_memory`).
The collapse itself is Freshet's: it outlasts its trigger, and `origin-overload` shows one with no such cause.

## The reference's figures

These are all the runs of the finished scenarios. None had a violation. The product is that of `cce6a6c3`.

**`crowd`,** at `4a019be0`, in this order on a new virtual machine of 32 AMD EPYC cores without AVX-512. The last had 12 s of warm-up and 20 measured.

| trainers; rows offered a second | outcome | acknowledged | origin, µs a row | publish p50; p99, ms | the lab's lateness, s | cores waited for the host, s |
|---|---|---|---|---|---|---|
| 432; 765,606 | **collapsed** | 253,090 | 63.1 | 40,802; 62,814 | 0.70 | 391 |
| 432; 765,606 | passed | 766,137 | 18.41 | 18; 119 | 0.04 | 3 |
| 1,024; 1,251,278 | **collapsed** | 35,876 | 436 | 67,377; 82,141 | 0.42 | 16 |

So `warm_memory` did not save the first run on that machine. Its host was also busy meanwhile, or 40 GB were too few. Whether the setting helps at all is not shown.
To compare CPU, make one run first that does not count, and take only runs that passed. With 1,024 trainers, the origin alone would need 23 cores at its 18 µs a row.

**`slow-origin`,** three runs side by side on that machine, each on ten cores. All failed. The node needed 0.71 cores, got 40% of that, and groups changed their leaders once.

| `healthy_rate_share` | publish p50; p99, ms | mean staleness, real s |
|---|---|---|
| 0.982 | 7.7; 2,282 | 0.095 |
| 0.970 | 7.8; 2,433 | 0.108 |
| 0.985 | 7.7; 1,518 | 0.070 |

An earlier run on six crowded cores gave 0.964 and 2,533 ms.

**The overloads** ran on six cores of a busy virtual machine, whose speed drifted. All failed. The first run of each was before the lab was made cheaper.

| `origin-overload`: sustained | `goodput_share` | drained; recovered, s | worst delivery, s | rows refused | kinds of critical warning |
|---|---|---|---|---|---|
| 81,626 | 0.09 | not in 140 s | 43 | 472,730 | 5 |
| 31,245 | **1.23** | 107; 0 | 57 | 225,443 | 5 |

The second run's share is flattered. Its search found well under half of the first's rate, probably because the machine was busier then, so its burst was a small one.
A share means little unless the machine is quiet, and `sustained_per_second` agrees between runs. In both runs the origin hardly fed, hosts refused, and three nodes were called sick.

| `lookup-overload`: sustained | usual | `offered_share` | `goodput_share` | recovered from the burst, s | from the death, s | worst delivery, s |
|---|---|---|---|---|---|---|
| 4,666 | 2,303 | 2.4 | 0.008 | 12.3 | 3.1 | 14.8 |
| 3,629 | 1,175 | 1.6 | 0.048 | 3.2 | 0 | 6.7 |
| 3,252 | 1,547 | 2.3 | 0.066 | 2 | 1.8 | 5.1 |
