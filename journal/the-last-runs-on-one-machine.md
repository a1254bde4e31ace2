# The last runs on one machine

**The question.** Did the last changes to hand-overs, appends and replays cost anything, and which targets are met? These are all the runs that were made to find out, on new seeds.

Each of the three parts had a fresh virtual machine of 32 AMD EPYC cores and 128 GiB, whose host had other tenants. Before the first run, 90 GiB were written once.
*Waited* is how long all cores together waited for that host. Each commit used its own lab and benchmark. No run reported a wrong row. The reference is `b66370e3`, and `4cdef8e7` is from before the last changes.

| target | worst run | verdict |
|---|---|---|
| `slow-origin`: p99 of 250 ms, `healthy_rate_share` of 0.98 | 19 ms, 0.9998 | met in 3 of 3 |
| `origin-overload`: 90% of the best rate, no row waits 5 s, usual again in 10 s | 91%, 0.79 s, 0 s | met in 3 of 3 |
| `lookup-overload`: 80% of the best rate, nothing late after 2 s | 95%, 0 s | met in 3 of 3 |
| `faults`: caught up 10 s after a pause, 3 s after a relay's death, 60 s after a crash | 111 s, 100 s, 80 s | **missed:** 4 of 4 failed |
| `crowd --trainers 1024 --speed 170` passes | 38% of the rate | **missed,** in one run |
| `cost --precision auto`: 0.7 of the reference's CPU | 0.80 | **missed,** in one pair |
| `cost`, exact: 0.85 of the reference's CPU | 0.93 | **missed,** in one pair |
| `direct`, exact: mean of 40 s, worst of 600 s, 96% of the budget | 31.9 s, 378 s, 98.4% | met in 3 of 3 |
| `wide`, beside the reference | | **not run,** for lack of time |

## A slow node and a crowd, on `74a9892c`

`freshet-lab run slow-origin --seed SEED` ran in turns with `4cdef8e7`. Every run passed, with one change of leader and a `healthy_rate_share` of at least 0.9998.

| seed | p99, ms: `4cdef8e7` | `74a9892c` | origin, µs a row | origin's memory ratio | waited, s |
|---|---|---|---|---|---|
| 91101 | 144.7 | 10.5 | 16.7; 17.2 | 7.60; 7.80 | 0.4; 0.3 |
| 91102 | 12.7 | 11.9 | 18.0; 17.9 | 7.69; 7.65 | 0.8; 1.0 |
| 91103 | 14.2 | 19.0 | 17.0; 17.9 | 7.76; 8.47 | 6; 4, with `crowd` |

So [the worse p99 on four busy cores](remembering-slow-machines.md#what-a-handover-costs) does not show on a quiet machine. This scenario has only one slow node.

`crowd --seed 91111` ran once for each, and both passed. `4cdef8e7` took 9.9 µs a row with a p99 of 76 ms, and `74a9892c` took 9.6 µs with 74 ms.

## Overload and faults, on `e3512d71`

This machine was short of CPU. The runs came in three batches, each beginning with `faults`, whose figures are in the next part. The reference was not run.

| batch | waited |
|---|---|
| `faults` 91201, then `origin-overload` | 2,165 s, or 9% |
| `faults` 91202, then `lookup-overload` | 620 s, or 5% |
| `faults` 91203, then `crowd --trainers 1024` | 1,265 s, or 10% |

Each overload scenario played its three seeds at once, on ten cores each. All six passed, with no critical warning or false verdict of sickness.

| scenario | seed | sustained a second | `offered_share` | `goodput_share` | worst delivery, s | queues empty after, s | recovered after, s |
|---|---|---|---|---|---|---|---|
| `origin-overload` | 91210 | 62,750 | 2.97 | 1.30 | 0.47 | 65 | 0 |
| | 91211 | 82,480 | 2.97 | 0.91 | 0.79 | 107 | 0 |
| | 91212 | 58,350 | 2.97 | 1.39 | 0.56 | 61 | 0 |
| `lookup-overload` | 91220 | 4,897 | 2.38 | 0.95 | 0.67 | | 0 |
| | 91221 | 4,250 | 2.57 | 1.09 | 0.67 | | 0 |
| | 91222 | 4,626 | 2.65 | 1.02 | 0.58 | | 0 |

A share above 1 means that the search stopped low. Against the best rate that any of the three found, the origin's bursts were served at 0.99, 0.91 and 0.98, and the hosts' at 0.95, 0.94 and 0.97.
In `lookup-overload`, 2.6 to 3.1 million rows failed in each run, since the burst offers more than hosts can answer.

**`crowd --trainers 1024 --speed 170 --seed 91231` failed,** and was void, with the cores 83% busy. The origin took 477,000 rows a second, or 38% of those offered, at 24.7 µs each.
The p99 was 60 s, and mean staleness 24 real seconds. That is worse than [an earlier run's 900,000](an-origin-that-does-not-collapse.md#measured), on another machine. The cause was not isolated.

## Beside older commits, on `19f206ea`

### `bench/shard faults`

The last two columns ran in turns on this machine. A figure over 60 s is less than the true one, because the writes were stopped. **Every run failed.**

| | `e3512d71`, 91201 | 91202 | 91203 | `4cdef8e7`, 91301 | `19f206ea`, 91301 | target |
|---|---|---|---|---|---|---|
| `after_pause_s` | 110.5 | 61.7 | 23.5 | 14.1 | 63.8 | 10 |
| `after_relay_death_s` | 100.0 | 31.2 | 3.7 | 1.9 | 16.6 | 3 |
| `after_relay_return_s` | 54.7 | 26.2 | 70.2 | 23.9 | 32.9 | |
| `after_crash_s` | 73.2 | 29.3 | 75.0 | 108.0 | 80.3 | 60 |
| `longest_stop_s` | 74.7 | 1.4 | 1.2 | 1.0 | 4.4 | |
| `worst_lag_s` | 103 | 1.4 | 127 | 86 | 64 | |
| `lookup_p99_ms` | 68 | 26 | 31 | 84 | 46 | |
| `violations`: nodes behind, or late to catch up | 19 | 1 | 23 | 21 | 17 | 0 |
| waited | 9% | 5% | 10% | 23% | 17% | |

**A regression is possible, and neither shown nor ruled out.** Both machines were short of CPU, and the older commit failed too. But it recovered from the pause and from the relay's death much sooner than any run of the newer code.
The first suspect is [the fix of bug 930](where-a-replay-spends-its-time.md), which serves lookups during a replay. We do not know when in each run the cores waited.

### `direct`

`direct --size 128MB --speed 20` played its seeds at once, on eight cores each: first the baseline `71ad8a8`, for which the cores waited 289 s, and then `19f206ea`, for which they waited 1 s. Each lab passed its runs.

| commit | seed | mean, s | p99 | worst | `late_share` | error ×1e-6 | budget used | fullest window | origin, µs a row |
|---|---|---|---|---|---|---|---|---|---|
| `71ad8a8` | 91310 | 633 | 900 | 886 | 0.63 | | 99.2% | 1.002 | 73 |
| | 91311 | 671 | 900 | 895 | 0.66 | | 99.2% | 1.004 | 76 |
| | 91312 | 644 | 900 | 885 | 0.63 | | 99.1% | 1.023 | 74 |
| `19f206ea` | 91310 | 31.9 | 254 | 337 | 0 | 113 | 98.8% | 0.993 | 51 |
| | 91311 | 31.9 | 254 | 378 | 0 | 113 | 98.4% | 0.993 | 52 |
| | 91312 | 31.0 | 249 | 333 | 0 | 110 | 98.9% | 0.993 | 51 |
| the same, `auto` | 91313 | 1.82 | 12.7 | 125 | 0 | 10.3 | 98.4% | 0.992 | 51 |

The baseline ran with its default flags, by mistake, and so refused most lookups, which count as 900 s. [Its fair figure](older-results.md#beside-the-baseline), with `--coding raw --no-bound`, is 365 to 367 s. Do not take a ratio from this table.

**The newer figures are worse than [before the rebuild](what-correctness-costs.md#direct),** when the means were 27 s and, with `auto`, 0.09 s. Those runs had 16 cores each. Here eight cores were 86 to 90% busy, which was too few for a clean comparison, so the cause may be either the cores or the code.

### `cost`

`cost --speed 24 --warm-up '30s real' --measure '30s real'` is half the usual length, on both sides. Each line is one run, at 369,000 rows a second. All passed, and the cores waited 1 to 6 s.

| commit | precision, seed | µs a row: origin | relay | host | p99, ms | mean staleness, s | error ×1e-6 | origin's memory ratio |
|---|---|---|---|---|---|---|---|---|
| `b66370e3` | `auto`, 91323 | 14.65 | 3.20 | 2.14 | 37 | 0.14 | 4.1 | 3.98 |
| `19f206ea` | `auto`, 91323 | 11.65 | 3.04 | 1.09 | 37 | 0.27 | 4.9 | 3.98 |
| `b66370e3` | exact, 91324 | 26.47 | 2.12 | 1.29 | 52 | 23.8 | 75.9 | 4.80 |
| `19f206ea` | exact, 91324 | 24.54 | 2.23 | 1.00 | 59 | 24.0 | 76.8 | 4.81 |

The ratios of 0.80 and 0.93 are worse than the 0.69 to 0.75 and 0.80 of [earlier, longer runs](every-microsecond-at-the-origin.md).

## Next

- Play `faults` in turns with `4cdef8e7` on a machine that keeps its cores.
- Play `direct` on 16 cores in turns with `f99573ec`, and `wide` in turns with the reference.

## `direct` with `auto`, on 16 cores

One more run of `19f206ea`, with seed 70113, had 16 cores of another machine, which were 60% busy. It passed with a mean of 0.17 s, a worst row of 5.8 s and a `total_error` of 4.2e-6. So most of the 1.8 s above probably came from the shortage of cores.
