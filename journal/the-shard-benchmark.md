# A benchmark in the shape of one shard

## The problem

At the target a shard is two relays and 19 plain hosts, and takes 960,000 rows a second. The lab's `cost` has one plain host in a region, and its real origin
uses the machine up long before a host is busy. So it never showed that the shard collapses. A throw-away rig did, but held each rate for only 5 to 10 s,
had no audits, compared a sample of rows, read the product's own gauges to say who had caught up, and had rows that decoded in half the time of the lab's.

`bench/shard` replaces it. [The manual](../bench/README.md#one-shard) says what it does. The figures here are of the product of `cce6a6c3`, unchanged.

## Rows that cost as much as the reference's

Each figure is 15 s of `perf record -e cpu-clock -g` on a plain host, at 118,000 rows a second, on six cores of a busy machine. The lab's run was
`cost --regions 1 --precision auto --real-read-rate 1000 --size 512MB --speed 30`, in model minutes 11 to 18 and 19 to 26. The benchmark had one host and 2 million rows.

| rows | µs a row: values | all of `Decode` | the whole host | bytes read |
|---|---|---|---|---|
| the lab's, two windows of one run | 0.52; 0.45 | 0.81; 0.73 | 1.78; 1.73 | 53 |
| steps sampled from the workload, 19 partitions: blocks of 25 rows | 0.49 | 0.81 | 1.82 | 55 |
| the same, 4 partitions: blocks of 118 rows, like the lab's | 0.36 | 0.64 | 1.61 | 52 |
| **that, with a ninth of the bases on a finer grid** | **0.45** | **0.71** | 1.52 | 54 |

The first guess was that the rig's 256 walks were few enough for the processor to learn, and that steps drawn from the real workload would be enough.
The second line seemed to confirm it, but only because its blocks were small. With the lab's blocks those rows were a quarter too cheap.

The profile showed why. The lab's host spent 8 to 11% of its time in `popOnGrid`, and the benchmark's none. The decoder goes that way when a row's base is not on the grid
of its new value, as at its first write after the load or after `auto` has moved. With one value in nine on a finer grid, the benchmark's host spends 9% there.
That share follows the lab's short run. A table that has long stayed on one grid has less, so the benchmark errs on the dear side.

## Other choices

- **No row is stored.** A value follows from the row's number and its count of writes, and that count from the version, through a list of commits. So each answer is checked against the one right value, and a scan of 84 million rows takes 9 s.
- **Who is behind is seen from lookups.** The feed is to be rebuilt, and its gauges with it. One row of each partition is written by every commit, and shows at once how far a node has got. That row may overtake others in a catch-up, so the rest of each lookup is drawn evenly from all rows.
- **A relay's death lets the other nodes fall behind,** though they had no fault themselves. Otherwise the limit of 2 s would forbid the 3 s that the design allows for it.
- **A recovery that does not end still gets a figure.** After 60 s the writes stop, the run has failed, and the next fault begins on a level shard.
- **The origin is wired by hand in one file,** `origin.go`. Real origin nodes cost 11 to 14 µs a row in the lab, which would be 11 to 13 of the 32 cores.

## The reference's figures

On fresh virtual machines of 32 AMD EPYC cores with AVX2, one run in each line. *Waited* is how many seconds the machine's cores waited for its host's. No run had a wrong row.

| `wide`, rows a second | | worst lag, s | host, µs a row | relay | waited |
|---|---|---|---|---|---|
| 500,000 | held | 0.38 | 1.84 | 5.89 | 45 |
| 550,000 | held | 0.36 | 1.74 | 5.51 | 4 |
| 600,000, the machine's first run | **all 21 nodes fell behind** | 41 | 1.57 | 5.78 | 337 |
| 600,000 | held | 0.48 | 1.74 | 5.38 | 4 |
| **650,000** | **held** | 0.60 | **1.68** | **5.04** | 2 |
| 700,000, on another machine | **all fell behind** | 91 | 0.66 | 7.34 | 474 |
| 960,000 | **all fell behind** | 84 | 0.55 | 6.12 | 26 |

At 650,000 the nodes alone use 27 cores. The failures at 600,000 and 700,000 came while the machine was short of 7 to 9% of its time, so the limit on a quiet one may be a little higher.
Once behind, the shard stays there, and its hosts then seem cheap. In the run at 700,000 the stand-in and the checks took 6.4 µs a row, with every row in a backlog. That was not measured in a run that held.
The rig's relays cost 3.6 to 3.9 µs. It had no audits and few checkpoints, and its rows were cheaper.

| | `faults`, at 960,000 | `large` |
|---|---|---|
| `after_pause_s` | 88.7, **given up** | |
| `after_relay_death_s` | 84.7, **given up** | 8.8 |
| `longest_stop_s` | 87.3 | **7.4** |
| `after_relay_return_s` | 82.7, **given up** | 91.2, **given up** |
| `after_crash_s` | 76.7, **given up** | **29.8** |
| the run took, s | 422 | 293 |

In `faults` the shard does not hold the rate even without a fault, so those figures say only that it recovers 17 to 29 s after the writes stop. It was not run at a lower rate.

That run of `large` also timed the dead relay's return, and failed on that alone: with 26 million rows, the relay was still behind after 60 s, and for 31 s more without writes.
The return is no part of that case's definition, so the relay now comes back after the writes, only to have its rows checked. The case has not been run at its full size since.

## Hosts that are starved of CPU

No case made hosts leave their relay's log while they stayed connected, which is what stalls a relay. `starved` does. It stops and resumes each host by signals, since a cgroup needs root, and lets it run in turns of a millisecond until it has used its allowance.

We first gave the hosts an eighth of the CPU that they had been using, for 100 s. One fell only 47 s behind. We think that a host which is behind pays much less for a row, since it no longer wakes for each small block. So they now get a 32nd for 120 s, and a run fails unless each falls a minute behind.
With `--scale 0.05` on three cores, `bbf1eae2` then failed: the hosts fell 129 s behind and had not caught up after 60 s, and three nodes with no fault fell up to 4.4 s behind. That is one run, with 0.6% of the machine's time stolen, and tests shared its cores for part of the time.
