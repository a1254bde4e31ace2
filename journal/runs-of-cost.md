# The cost of a row and of a mirrored step, old beside new

These runs are of `172943cd` and earlier. [Later ones](what-correctness-costs.md#cost) are behind [results.md](../docs/results.md#cost-of-a-row). Each section had a fresh virtual machine of 32 AMD EPYC cores (Zen 3, without AVX-512), and lists its runs in order.
No run of `cost` had a violation or a failed row. `62fd7946` has the product of `8be687e0`.

## Finding the rate

`cost --warm-up '20s real' --measure '20s real'` at `cbe8479f`.

| precision | speed | outcome | rows a second | µs a row: origin | relay | host | lab | publish p99, ms | mean, s | shared | cores busy |
|---|---|---|---|---|---|---|---|---|---|---|---|
| auto | 24 | void | 316,320 | 30.35 | 4.33 | 3.46 | 9.3 | 4,718 | 29.8 | 68% | 87% |
| exact | 24 | passed | 369,511 | 24.87 | 2.33 | 1.53 | 8.0 | 61 | 22.4 | 0 | 68% |
| auto | 20 | passed | 307,957 | 13.78 | 3.58 | 2.77 | 8.7 | 38 | 0.085 | 99.8% | 67% |
| exact | 28 | passed | 430,522 | 26.46 | 2.22 | 1.47 | 7.8 | 169 | 24.6 | 0 | 78% |

`auto` costs half as much as exact, yet gave out at a lower rate. Every run of it is stale at first, while the step is chosen.
The likely cause is that backlogs double the cost, and the cores that would clear them are gone. That was not profiled, and a full warm-up at speed 24 was not tried.

## `auto`, at full length

A commit's speed was lowered by 2 after a run that did not pass.

| commit | speed | outcome | rows a second | µs a row: origin | relay | host | lab | publish p99, ms | mean, s | error ×1e-6 | shared | cores busy |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `62fd7946` | 14 | passed | 215,434 | 44.65 | 4.63 | 3.30 | 11.5 | 127 | 0.076 | 3.9 | | 76% |
| `7642d0c8` | 22 | passed | 338,699 | 14.10 | 3.25 | 2.36 | 8.1 | 39 | 0.094 | 4.0 | 99.7% | 65% |
| `62fd7946` | 14 | passed | 215,435 | 41.46 | 4.34 | 3.06 | 10.8 | 55 | 0.056 | 3.9 | | 71% |
| `7642d0c8` | 22 | failed | 338,597 | 16.20 | 3.45 | 2.50 | 8.5 | 1,009 | 0.734 | 6.3 | 94.9% | 69% |
| `62fd7946` | 14 | passed | 215,435 | 42.86 | 4.48 | 3.15 | 11.1 | 58 | 0.059 | 4.0 | | 72% |
| `7642d0c8` | 20 | passed | 307,908 | 13.43 | 3.34 | 2.41 | 8.3 | 36 | 0.078 | 3.9 | 99.7% | 60% |

The run that failed became stale near its end, though the cores were 69% busy on average. The cause is not known.

## Exact, shortened

`cost --size 1GB --warm-up '20s real' --measure '20s real'`. **This gives no comparison.** The machine's host was busy: in the sections above, its cores waited at most 23 s a run.
The newer commit has no run that passed, and there was no time for its third.

| commit | speed | outcome | rows a second | µs a row: origin | relay | host | publish p99, ms | an origin node's memory | cores busy | cores waited, s |
|---|---|---|---|---|---|---|---|---|---|---|
| `62fd7946` | 32 | failed | 192,018 | 50.75 | 4.24 | 2.92 | 12,143 | 1.73 | 80% | 980 |
| `2a1e822f` | 52 | void | 350,237 | 30.28 | 2.78 | 1.98 | 4,138 | 1.81 | 80% | 412 |
| `62fd7946` | 28 | passed | 215,306 | 38.06 | 3.84 | 2.40 | 111 | 1.60 | 67% | 236 |
| `2a1e822f` | 48 | failed | 346,301 | 30.57 | 2.67 | 2.04 | 3,505 | 1.73 | 76% | 222 |
| `62fd7946` | 28 | passed | 215,325 | 30.76 | 3.26 | 2.02 | 38 | 1.60 | 50% | 103 |

## Both precisions in turn, with history on

`6db4fadc` has the [changes to sharing](getting-back-onto-shared-blocks.md), and 30 model minutes of history. Loading and the last checks take 90 to 160 s a run, so twelve runs fitted only when shortened.
There was no separate search. The newer commit began at speed 28, fell by 4 after a run that did not pass, and rose only if the cores were under 77% busy.

`cost --precision auto --warm-up '15s real' --measure '20s real'`:

| commit | speed | outcome | rows a second | µs a row: origin | relay | host | lab | publish p99, ms | mean, s | error ×1e-6 | shared | an origin node's memory | cores busy | cores waited, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `62fd7946` | 14 | void | 178,385 | 62.70 | 5.80 | 4.75 | 14.6 | 13,051 | 29.9 | 85.4 | | 1.27 | 82% | 259 |
| `6db4fadc` | 28 | passed | 424,692 | 18.05 | 3.37 | 2.38 | 6.7 | 351 | 1.339 | 10.2 | 99.59% | 1.34 | 81% | 22 |
| `62fd7946` | 14 | passed | 216,738 | 46.43 | 5.34 | 3.79 | 12.3 | 381 | 0.631 | 6.8 | | 1.25 | 81% | 21 |
| `6db4fadc` | 28 | passed | 430,508 | 17.08 | 3.25 | 2.31 | 6.7 | 92 | 0.206 | 5.5 | 99.95% | 1.30 | 80% | 8 |
| `62fd7946` | 14 | passed | 215,962 | 45.32 | 5.52 | 3.72 | 12.3 | 163 | 0.113 | 5.0 | | 1.24 | 80% | 4 |
| `6db4fadc` | 28 | passed | 431,284 | 15.91 | 3.14 | 2.27 | 6.6 | 83 | 0.179 | 5.1 | 99.95% | 1.30 | 79% | 27 |

On another machine, `cost --warm-up '25s real' --measure '20s real'`:

| commit | speed | outcome | rows a second | µs a row: origin | relay | host | lab | publish p99, ms | mean, s | error ×1e-6 | an origin node's memory | cores busy | cores waited, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `62fd7946` | 16 | passed | 246,306 | 37.72 | 3.03 | 1.97 | 10.6 | 71 | 20.0 | 65.9 | 1.52 | 68% | 42 |
| `6db4fadc` | 28 | void | 378,172 | 35.47 | 2.64 | 1.51 | 7.5 | 760 | 30.5 | 90.5 | 1.57 | 81% | 4 |
| `62fd7946` | 16 | passed | 246,307 | 35.40 | 3.27 | 2.02 | 10.9 | 53 | 19.4 | 64.1 | 1.52 | 63% | 2 |
| `6db4fadc` | 24 | passed | 369,244 | 27.56 | 2.10 | 1.27 | 6.7 | 56 | 24.0 | 75.9 | 1.54 | 66% | 5 |
| `62fd7946` | 16 | passed | 246,307 | 33.31 | 3.13 | 1.91 | 10.2 | 50 | 19.3 | 63.8 | 1.51 | 61% | 2 |
| `6db4fadc` | 28 | passed | 432,045 | 28.10 | 1.98 | 1.21 | 6.4 | 102 | 25.9 | 80.3 | 1.55 | 77% | 4 |

`auto` now takes a higher rate, but **a row costs the origin no less than in the sections above, and perhaps more:** 0.37 of the old product against 0.33, and 28 µs against 25 to 26 for an exact row.
History is one suspect. The machines differ too, and so does the warm-up. No run had `--history 0`, so the cause is not known.

The exact means do not compare: the old product was measured from 7 to 12 model minutes, and the new from 10 to 18 or 12 to 21. At full length [the old one's was 25.6 s](a-faster-lab.md).
There was no time for a run at full length, for `direct` at a low rate, or for `cost-faults`.

## With and without history

`cost --precision auto --size 666MB --speed 60 --warm-up '32s real' --measure '18s real'` at `c7ff1788`, in turn, at 308,000 rows a second. All six passed.

| | the origin's µs a row | mean, s | cores busy |
|---|---|---|---|
| `--history 0` | 15.58, 15.65, 15.58 | 0.35, 0.35, 0.33 | 61, 57, 56% |
| the default | 17.96, 16.48, 16.36 | 0.38, 0.35, 0.34 | 61, 57, 59% |

History adds 0.9 µs, or 5.8%, by medians, and 15% in the worst pair. That is about half of the rise from 0.33 to 0.37 above. Folders were in memory.

## `auto` at full length, with history on

`cost --precision auto`. A side's speed was to fall after a run that did not pass, and to rise if the cores were under 73% busy. Neither happened.
The product of `0a896ec2` differs from that of `40f96cd5` by one fix, to when a relay is found sick.

| commit | speed | outcome | rows a second | µs a row: origin | relay | host | lab | publish p99, ms | mean, s | worst row | error ×1e-6 | shared | an origin node's memory | cores busy | cores waited, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `62fd7946` | 14 | passed | 216,789 | 48.32 | 4.98 | 3.63 | 13.0 | 529 | 0.304 | 20.6 | 5.7 | | 1.25 | 82% | 25 |
| `40f96cd5` | 28 | passed | 427,489 | 17.53 | 3.27 | 2.26 | 6.6 | 446 | 0.822 | 69.3 | 6.7 | 97.1% | 1.41 | 80% | 3 |
| `62fd7946` | 14 | passed | 215,434 | 47.21 | 4.93 | 3.54 | 12.8 | 110 | 0.085 | 4.3 | 4.0 | | 1.24 | 79% | 34 |
| `40f96cd5` | 28 | passed | 429,894 | 16.62 | 3.23 | 2.22 | 6.5 | 355 | 0.419 | 56.2 | 5.7 | 98.4% | 1.38 | 77% | 2 |
| `62fd7946` | 14 | passed | 215,435 | 45.66 | 4.73 | 3.39 | 12.1 | 73 | 0.067 | 2.4 | 3.6 | | 1.24 | 77% | 5 |
| `40f96cd5` | 28 | passed | 426,991 | 17.34 | 3.38 | 2.39 | 6.9 | 475 | 0.725 | 67.5 | 7.2 | 97.4% | 1.40 | 81% | 9 |

The rate and the cost of the shortened runs hold. **But those runs hid a stale spell.** In all three new runs, the mean rises from 0.15 s at about the 37th model minute,
peaks in the 39th at 5.3, 2.9 and 4.2 s, and is under 0.4 again by the 43rd. The shortened runs ended in the 17th. The spell may also explain the higher p99 and memory.
Something on a schedule is the likely cause, such as checkpoints, the periodic audit, or the first dropping of history. It was not profiled.
The old product's runs end after 28 model minutes, so they do not show whether it has such a spell too.

## Exact, at full length

`cost`. There was time for five runs. A side's speed rose by 2 after a run with the cores under 72% busy, so neither side's highest was found.

| commit | speed | outcome | rows a second | µs a row: origin | relay | host | lab | publish p99, ms | mean, s | worst row | error ×1e-6 | an origin node's memory | cores busy | cores waited, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `0a896ec2` | 24 | passed | 369,631 | 29.89 | 2.48 | 1.48 | 7.1 | 211 | 28.2 | 469 | 85.8 | 1.63 | 79% | 15 |
| `62fd7946` | 16 | passed | 246,243 | 35.00 | 3.24 | 2.03 | 11.5 | 66 | 25.6 | 477 | 79.4 | 1.57 | 64% | 32 |
| `0a896ec2` | 24 | passed | 368,737 | 31.29 | 2.46 | 1.50 | 7.4 | 305 | 28.1 | 471 | 85.6 | 1.63 | 73% | 14 |
| `62fd7946` | 18 | passed | 277,080 | 33.52 | 2.84 | 1.84 | 10.0 | 53 | 26.0 | 561 | 80.8 | 1.58 | 65% | 2 |
| `0a896ec2` | 24 | passed | 369,232 | 28.16 | 2.20 | 1.33 | 6.5 | 108 | 27.4 | 470 | 83.9 | 1.63 | 66% | 4 |

**The gain is smaller than the shortened runs said:** an exact row costs the origin 0.87 of what it did, not 0.79, and the rate is 1.3 times as high, not 1.5.
Model minutes 25 to 32 are in every run. Their mean is about 27 s for the old product, and 27 to 28 for the new.

## `direct` beside the baseline

`direct --size 128MB --speed 20 --seed N`, which is 19,700 rows a second, on 16 cores. `71ad8a8` ran under its own lab, with `--coding raw --no-bound`. Its error leaves out the format's rounding.
Exact rows and `auto` ran at once, on the machine's two halves. In the baseline's turns the other half ran [the benchmarks of lookups](a-lookup-costs-what-it-wakes.md#measured-again), which are a lighter load.

| commit | seed | outcome | mean, s | p99 | worst | error ×1e-6 | link used | fullest window | µs a row: origin | relay | host | cores busy | cores waited, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `71ad8a8` | 4601 | passed | 365.3 | 856 | 924 | 817 | 99.3% | 0.993 | 68.3 | | | | 150 |
| `0a896ec2`, exact | 4601 | passed | 26.53 | 240 | 310 | 89.8 | 99.3% | 0.993 | 54.8 | 10.5 | 4.8 | 49% | 53 |
| `0a896ec2`, auto | 4601 | passed | 0.086 | 0.86 | 6.5 | 3.7 | 96.5% | 0.987 | 49.3 | 12.1 | 5.6 | 53% | |
| `71ad8a8` | 4602 | passed | 366.9 | 856 | 923 | 861 | 99.2% | 0.993 | 65.4 | | | | 2 |
| `0a896ec2`, exact | 4602 | passed | 26.30 | 237 | 307 | 88.7 | 99.3% | 0.993 | 53.9 | 10.4 | 4.8 | 47% | 30 |
| `0a896ec2`, auto | 4602 | passed | 0.105 | 1.22 | 7.6 | 3.5 | 97.6% | 0.987 | 49.8 | 12.2 | 5.6 | 51% | |
| `71ad8a8` | 4603 | passed | 366.5 | 856 | 933 | 880 | 99.3% | 0.993 | 64.3 | | | | 3 |
| `0a896ec2`, exact | 4603 | passed | 26.65 | 240 | 315 | 90.2 | 99.3% | 0.993 | 49.7 | 9.9 | 4.5 | 47% | 38 |
| `0a896ec2`, auto | 4603 | passed | 0.073 | 0.75 | 4.0 | 4.4 | 93.8% | 0.951 | 46.1 | 11.7 | 5.3 | 52% | |

On another machine, three runs of the same command at `8be687e0` gave a mean of 25.4 to 25.6 s and 76 to 79 µs a row. With `auto` they gave 0.17 to 0.27 s, and an error of 4.6 to 4.9.
So exact rows are about 4% staler now. The margin for a cut is the likely cause. No run here had it switched off.
At this rate `auto` saves the origin under a tenth, though 99.9% of its rows are in shared blocks.

## A mirrored step

`python/bench/torchrec_step.py --turns 2` of `2a1e822f`, on 24 cores, with each commit's own library and servers.
The coder's survey ran on four other cores at the start of the newer commit's runs.

| commit | plain; mirrored, ms | ratios | most behind, s |
|---|---|---|---|
| `cb719857` | stopped after 150 s. Its output was not kept, so the cause is not known | | |
| `2a1e822f` | 168; 180 and 166; 167 | 1.071, 1.011 | 1.55 |
| `cb719857` | 137; 178 and 150; 176 | 1.303, 1.171 | |
| `2a1e822f` | 156; 170 and 146; 193 | 1.088, 1.324 | 1.51 |
| `cb719857` | 139; 167 and 145; 191 | 1.203, 1.320 | |

There was no time for the newer commit's third run. The mirrored steps take about as long in both: the better ratios come from slower plain steps.
Turns of 6 s cannot resolve 5%, so the next try needs many more.
