# A shard and a crowd at full size

**The question.** `bench/shard faults` had not run since the last changes to catching up, nor `crowd` since the last changes to intake. These are all the runs that were made to check them, on new seeds.

Each section had a fresh virtual machine of 32 AMD EPYC cores and 128 GiB that ran nothing else, though its host had other tenants. Before the first run, 90 GiB were written once.

## One shard, on `9da6aac5`

The order was `wide`, `faults`, `large`, `faults`, `origin-overload`, `faults`. The reference, `b66370e3`, is known to fail `faults`, and was not run.

    go run ./bench/shard faults --seed SEED

| | seed 88101 | seed 88102 | seed 88103 | target |
|---|---|---|---|---|
| outcome | passed | passed | **failed** | |
| `after_pause_s` | **10.7** | **14.2** | **89.7** | 10 |
| `after_relay_death_s` | 1.3 | 1.5 | **3.6** | 3 |
| `after_relay_return_s` | 20.0 | 20.9 | 18.4 | |
| `after_crash_s` | 18.8 | 19.3 | 30.8 | 60 |
| `longest_stop_s` | 0.74 | 0.81 | 1.43 | |
| `worst_lag_s` | 0.72 | 0.50 | 72.4 | |
| `mean_lag_ms` | 72 | 76 | 11,504 | |
| `lookup_p99_ms` | 15 | 17 | 64 | |
| `violations` | 0 | 0 | 18 | |
| seconds that all cores together waited for the host | 2 | 15 | 1,019 | |

**All three runs missed the target after a pause.** The [earlier 6.5 s](a-fills-tail.md#what-each-change-gained) came from one run on another machine. This one is slower: a host's row in `wide` takes 0.65 µs here, and took 0.45 on the fastest machine.
The two commits were not run in turns, so these runs do not rule out a regression.

**The third run failed.** Some nodes were still behind 60 s after the pause, so the writes were stopped for them. The other 17 violations were nodes that fell 2 s behind without a fault. No wrong row was reported, in 88 million.
The cause was not isolated, and the logs were not kept. Two things set that run apart. Its cores waited for the host for 13% of their time, and its load took 32 s instead of 13, before any fault.
It also followed a run of the lab that a time limit had ended, and nobody checked that this left no processes or folders behind. It was not run again.

| one run each | outcome |
|---|---|
| `go run ./bench/shard wide --rate 1300000 --seed 88104` | It passed. A row took 0.65 µs on a host and 3.2 µs on a relay. The mean lag was 110 ms, the worst 0.43 s, and the lookups' p99 20 ms |
| `go run ./bench/shard large --seed 88105` | It passed, with its last checks. The crashed host was ready after 10.7 s. At the relay's death rows stopped for 1.9 s, and the host was caught up after 1.8 s |
| `bin/freshet-lab run origin-overload --seed 88106 --freshet bin/freshet` | **No verdict.** A limit of 280 s, which was too short, ended it. Its search had last sustained 94,441 writes a second |

## 432 trainers, on `6be49032`

    bin/freshet-lab run crowd --seed SEED --freshet bin/freshet

Each commit used its own lab and clients. The runs are in the order in which they were made. All six passed with no violation, at 765,000 to 766,000 rows a second. The cores waited 1 to 4 s for their host in each.

| commit | seed | µs a row: origin | relay | lab | publish p50; p99, ms | memory ratio: whole origin | relay and host | `total_error` ×1e-6 | worst delivery, real ms | cores busy |
|---|---|---|---|---|---|---|---|---|---|---|
| `b66370e3` | 88201 | 16.39 | 1.15 | 4.84 | 25; 116 | 4.71 | 1.29 | 8.8 | 17 | 0.70 |
| `6be49032` | 88201 | 9.60 | 0.91 | 3.49 | 45; 75 | 4.77 | 1.77 | 16.0 | 69 | 0.47 |
| `b66370e3` | 88202 | 16.04 | 1.13 | 4.69 | 24; 104 | 4.68 | 1.29 | 6.0 | 14 | 0.69 |
| `6be49032` | 88202 | 9.81 | 0.93 | 3.46 | 45; 78 | 4.77 | 1.77 | 11.4 | 65 | 0.47 |
| `b66370e3` | 88203 | 15.57 | 1.14 | 4.24 | 23; 96 | 4.77 | 1.29 | 10.9 | 21 | 0.67 |
| `6be49032` | 88203 | 9.45 | 0.89 | 3.31 | 45; 74 | 4.72 | 1.76 | 17.1 | 58 | 0.46 |

By medians the origin takes **0.60 of the reference's CPU,** against a target of 0.7 and [0.68 before](the-rebuilt-origin-in-a-crowd.md). The pairs give 0.59, 0.61 and 0.61.

**What it costs.** The median publish takes 21 ms longer. Mean staleness rose from 0.07 to 0.28 real ms, and `total_error` is 1.8 times the reference's.
`relay_memory_ratio` and `host_memory_ratio`, which were equal in every run, rose by 37%. The likely cause is the relays' log of blocks, but that was not measured.

## Next

- [A later entry](where-a-replay-spends-its-time.md) says where the time after a pause goes.
- Run `origin-overload` to its end on a quiet machine.
