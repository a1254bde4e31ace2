# The rebuilt origin in a crowd

**The question.** The origin was rebuilt to work in epochs, and `crowd` had no figure since. These are all the runs of `741770da` against [the reference](benchmarks-in-the-targets-shape.md), `b66370e3`,
on a quiet machine of 32 cores (AMD EPYC, 128 GiB). Each commit used its own lab and clients. No run had a violation.

Before the first run, 106 GiB were written once, by 32 threads that asked for huge pages. That took 32 s, and the first run did not collapse, as it usually does on a new machine.
The cores waited 1 to 11 s for their host in each run.

`741770da` lacks two later changes that bear on these figures, and **neither was measured here**: `61ce6d66` shortens the origin's log when its folder is in memory and memory is short,
and `9a686d95` shortens the comparison after a relay's death.

## 432 trainers

    bin/freshet-lab run crowd --seed SEED --freshet bin/freshet

The runs are in the order in which they were made. All six passed, at 765,000 to 766,000 rows a second.

| commit | seed | µs a row: origin | relay | lab | publish p50; p99, ms | `origin_total_memory_ratio` | the machine's least available memory, GB | `total_error` ×1e-6 | cores busy |
|---|---|---|---|---|---|---|---|---|---|
| `b66370e3` | 7101 | 16.94 | 1.22 | 4.93 | 27; 138 | 4.77 | 60 | 6.2 | 0.73 |
| `741770da` | 7101 | 11.28 | 0.99 | 3.79 | 48; 79 | 4.80 | 37 | 11.1 | 0.53 |
| `b66370e3` | 7102 | 16.51 | 1.18 | 4.94 | 25; 126 | 4.72 | 62 | 8.2 | 0.71 |
| `741770da` | 7102 | 11.41 | 1.01 | 3.75 | 48; 83 | 4.79 | 37 | 13.0 | 0.53 |
| `b66370e3` | 7103 | 16.52 | 1.14 | 4.59 | 24; 194 | 4.73 | 62 | 8.0 | 0.70 |
| `741770da` | 7103 | 11.20 | 1.01 | 3.69 | 48; 80 | 4.83 | 37 | 12.5 | 0.53 |

By medians the origin takes **0.68 of the reference's CPU,** which just meets the target of 0.7. The three pairs give 0.67, 0.69 and 0.68. The floor is about 5 µs.

**What it costs.** The median publish takes 23 ms longer. Mean staleness rose from 0.09 to 0.29 real ms, and `total_error` by half. The origin's resident memory rose by 1.4%.
The machine had 25 GB less available. The likely cause is the origin's longer log, since the folders are in memory, but the folders were not measured.

## One run each, of `741770da` alone

The reference is known to fail the first three, and was not run again. The first had the whole machine. The other three ran side by side, on 8, 10 and 14 cores of their own.

| command | outcome |
|---|---|
| `bin/freshet-lab run crowd --trainers 1024 --speed 170 --seed 7104` | **It collapsed,** to 584,778 of 1,256,336 rows a second, at 31.3 µs a row. The publish p99 was 52 s, and the worst delivery 21.5 s |
| `bin/freshet-lab run origin-overload --seed 7105` | **It failed.** It sustained 96,660 rows a second, and `goodput_share` was 0.88, against 0.9. Neither draining nor recovery got a figure before the run ended, and the publish p50 was 51 s. The worst delivery was 0.77 s, with no critical warning and no failed row |
| `bin/freshet-lab run lookup-overload --seed 7106` | It passed. `goodput_share` was 1.50 of the 3,610 lookups a second that the search found, so the search probably stopped low. It recovered at once from the burst, and 0.5 s after the death. The worst delivery was 0.58 s |
| `go run ./bench/shard large --seed 7107` | It passed its checks, but **missed both targets.** A crashed host was ready after 16.3 s, against half of the reference's earlier 29.8. Rows stopped for 6.9 s at the relay's death, against 3. The reference's earlier figure is 7.4 |

In the collapse the cores were 91% busy, so the lab also marked the run void. Only 14% of the rows went in shared blocks, the origin's memory ratio reached 8.7, the lab took 11.3 µs a row,
and the machine's available memory fell below 2 GB. The origin's commonest warnings were those of an ordinary start. The feeds' fall to backlogs looks like [bug 840](bugs/840-overload-on-shared-cores.md),
but this run cannot say whether CPU or memory ran out first. Overload did more here than slow the trainers: acknowledged rows waited 21 s.

## Next

- The collapse and `origin-overload` have since been [traced](an-origin-that-does-not-collapse.md).
- Run `large` with `9a686d95`, in turns with the reference.
