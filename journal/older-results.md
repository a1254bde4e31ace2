# Older results

This was the manual's page of results at `dbe9fe4c`. [Today's page](../docs/results.md) keeps only the latest figure for each main question, so the rest stand here with their commands.
"Today" and "now" below mean that commit, and most figures are from before it. *Older code* means `8be687e0` or near it, or earlier. Commands use these:

    lab="sudo go run ./cmd/freshet-lab run"
    bench="go test ./bench -run - -benchtime 1x -bench"

## Freshness

[The lab](../lab/README.md) plays the `reference` workload, whose rows change 2.4 times as fast as a link can carry them, to four regions on shaped links.
Staleness is in model seconds, over all rows looked up in the worst region. Error is the mean squared distance from the trainer's weights, over the mean square weight, rounding included.

### Beside the baseline

    $lab direct --size 128MB --speed 20 --seed N FLAGS

The baseline is `71ad8a8`, the first Freshet that did the job. It ran under its own lab, with `--coding raw --no-bound` and no TLS.
Each column has three seeds, on 16 cores. [The baseline's runs](runs-of-cost.md#direct-beside-the-baseline) and [today's](what-correctness-costs.md#direct) had different seeds and machines. All nine passed.

| | the baseline | exact | `--precision auto` | target | |
|---|---|---|---|---|---|
| **mean staleness** | 365 to 367 | **26.8 to 27.1** | **0.07 to 0.09** | 40 | met |
| p99 | 856 | 228 to 230 | 0.8 to 1.2 | | |
| worst row | 923 to 933 | 315 to 319 | 4.3 to 5.3 | 600 | met |
| over 10 minutes | 25 to 26% | 0% | 0% | 0.1% | met |
| error ×1e-6 | 817 to 880, without rounding | 95 to 96 | 3.6 to 4.2 | | |
| budget used | 99.2 to 99.3% | 99.3% | 95 to 97% | 96%, exact | met |
| fullest 10 s window | 99.3% | 99.4% | 99.2% | 100% | met |

### Older runs

    $lab direct --size 256MB FLAGS

The rest of this section is of **older code**. Today's is [a little staler with exact rows, and fresher with `auto`](#at-a-low-rate), but `quickupdate` with `auto` was a quarter staler in one small run.
Runs had virtual machines of 8 cores. Each column has the worst of three seeds, unless it says otherwise. No run of Freshet broke a promise.

### Beside the peers

At ten times real speed. All but the first two rows cannot hold the bound, and ran with `--no-bound`.

| | mean | p99 | worst row | over 10 min | error ×1e-6 | flags |
|---|---|---|---|---|---|---|
| **Freshet, exact** | **22.4** | 235 | 586 | 0% | **70** | |
| Freshet, oldest change first | 49.3 | 140 | 157 | 0% | 154 | `--policy oldest-first` |
| Freshet, raw rows (one seed) | 165 | | | | 462 | `--coding raw` |
| raw rows, oldest change first | 342 | 831 | 899 | 22% | 800 | `--policy oldest-first --coding raw` |
| the top 1% every 15 s: QuickUpdate's method at its best | 334 | 814 | 885 | 20% | 772 | `--policy top-k --coding raw` |
| the top 5% every 10 min, as QuickUpdate publishes it | 2,161 and growing | 3,587 | 3,599 | 87% | 2,831 | those, and `--top-k-every 10m --top-k-share 0.05` |
| Redis replication | 1,956 and growing | 2,940 | 2,946 | 93% | 3,739 | `--system redis` |

Freshet uses 99% of the budget, and its fullest 10 s window is 99.4%.

### Rounding

At real speed (`--speed 1`, which takes an hour). `auto` has three seeds, and the rest one. `half-budget` is a scenario of its own.

| served as | mean | worst row | error ×1e-6 | on half the budget: mean; error | flags |
|---|---|---|---|---|---|
| fp16, exact | 24.3 | 585 | 76 | hosts refuse | |
| bf16 | 1.5 | 581 | 11 | 61; 221, at speed 10 | `--format bf16` |
| int8 | **0.03** | **0.8** | 35 | 3.4; 56 | `--format int8` |
| **fp16, `auto`** | 0.06 | 6.1 | **4.5** | **0.75; 40** | `--precision auto` |

int8 is the freshest because it leaves a third of the link idle, but it is eight times as far from the trainer.
On a link of about 200 kbit/s headers take a fifth of the budget, and `auto`'s error on half the budget rises to 59.

### Other workloads

`--workload NAME`, with two regions, one seed, and 64 MB at speed 10. The first two had 128 MB at speed 1.

| | mean: exact; `auto` | error ×1e-6: exact; `auto` |
|---|---|---|
| `ekko`, where `auto` does not round | 0.00; 0.00 | 0.08; 0.08 |
| `trending` | 1.1; 0.00 | 9.2; 3.3 |
| `no-skew` | 60; 0.00 | 446; 4.7 |
| `quickupdate` | 205; 2.1 | 447; 72 |
| `small-rows` | 26; 0.08 | 66; 2.7 |
| `large-steps` | 51; 0.59 | 2,365; 99 |
| `starvation` | 56; 3.3 | 5,517; 1,176 |
| `mixed`, whose error is mostly deletes that arrive late | 12; 1.6 | 37,930; 31,870 |

The reference's exact rows cross the link 1.9 times smaller than they are served. Real training can give 1.5, as `large-steps` does.

### On real models

[The example](../python/examples) trains three small recommenders on MovieTweetings, and serves each through 300 kbit/s.
This is the log loss of what is served, above the live model's, as the mean of three runs. Lower is better.

| served as | matrix factorisation | a dense tower over three tables | a tower over normalised rows |
|---|---|---|---|
| periodic snapshots, without Freshet ([a separate run](an-online-recommender.md)) | 0.049 | | |
| fp16, exact | 0.0143 | 0.0239 | 0.0212 |
| bf16 | 0.0093 | 0.0169 | 0.0145 |
| int8 | 0.0045 | 0.0167 | 0.0144 |
| **fp16, `auto`** | **0.0014** | **0.0106** | **0.0084** |
| fp16, exact, with no budget | 0.0001 | 0.0011 | 0.0004 |

What `auto` still loses is waiting: rounding alone, at its coarsest default step, moves the loss by about 0.00001 or less.
It held both towers at that step, and a larger `max_step` about halved their loss or better, in one run each. [The commands](rounding-real-gradients.md).

### The plan beside the lab

On the reference workload, from 0.6 to 1.4 of the budget and with raw rows, the mean of [`freshet plan`](../docs/sizing.md#how-much-budget-a-model-needs) was within 15% of the lab's.
It was right each time about the target and the bound. With no skew it said 78 s, where the lab's first hour gave 53.

With `--precision`, on the reference workload:

| precision | budget | step: plan; lab | mean staleness: plan; lab | total error: plan; lab |
|---|---|---|---|---|
| exact | whole | | 25 s; 23 s | 65e-6; 79e-6 |
| auto | whole | 2^-10.9; 2^-10.8 | 0.04 s; 0.05 s | 2.7e-6; 3.2e-6 |
| auto | half | 2^-8.9; 2^-8.9 | 0.2 s; 0.8 s | 39e-6; 41e-6 |

The plan for these rows has `--drift 6.12% --skew 1.05 --head 0.005%`, and the lab's figures are single runs. A step between two powers of two is a mix of both.
Switched on in a running cluster, `auto` chose a step within a minute, and the backlog was gone after nine.

## Links and faults

18 of the lab's 43 [fault scenarios](fault-scenarios-after-the-fixes.md) were played on `f99573ec`, and five more shortly before it, most at 32 MB on shared cores. None showed a wrong answer, a lost row or a broken budget.

| outcome | commit | scenarios |
|---|---|---|
| passed | `f99573ec` | `budget-faults`, `chaos`, `clock-step`, `cut8`, `disk-faults`, `grow`, `host-restart`, `long-rollback`, `many-hosts`, `origin-faults`, `refill`, `region-power-loss`, `replace`, `rollback` |
| **failed** | `f99573ec` | `restart-behind-relay`, `shared-egress-storm`, `sick-relay` |
| **failed** on busy cores, and passed on quieter ones | `f99573ec` | `tangle` |
| the same | `85ce79af`, with two fixes of meshes | `mesh-cut` |
| passed | the same | `change-relays`, `uneven-mesh` |
| **failed** at 32 MB, and passed at 64 | the same | `lost-relay` |
| passed | `f3198efd` | `sick-origin` |
| passed, with [a mended lab](a-check-of-changed-checkers.md#the-lab-lists-a-rollbacks-versions) | `ef9f990e` | `chaos` without faults of clocks, `resume-in-rollback` |
| **not run** | | `budget-drop`, `bulk`, `cold-region`, `cost-catch-up`, `cost-faults`, `dedicated-relays`, `detour`, `fleet-restart`, `leader-failover`, `long-cut`, `overload`, `relay-failover`, `retrain`, `rolling-restart`, `slow-link`, `starvation`, `storm`, `stranded`, `tombstones`. `long-cut` **failed** when last played, at 16 MB |

Each of the next figures is from one small run, on a few cores of a busy machine.

| | target | measured | | command |
|---|---|---|---|---|
| a cut of 8 minutes, one region: rows refused | 0 | 0 in three seeds; the worst row was 817 to 832 s old | met | `$lab cut8 --size 32MB --speed 15 --regions 1`, seeds 301 to 303 |
| the same, one region of four, at speed 10 | 0 | 0 in one run | met | `$lab cut8 --size 32MB --shards 1 --seed 401` |
| the same, one region of three, at speed 15 | 0 | 111 in one run: [4 real seconds of reconnecting count as 63](bugs/refusals-after-a-cut-of-8-minutes.md#outcome) | **missed** | `$lab cut8 --size 32MB --speed 15 --regions 3 --seed 204` |
| what the margin for that cut adds to the mean, in 21 workloads on a fake clock | 10% | 1.5% on the reference, and at most 7.1%, on `ekko` | met | `go test ./internal/feeding/priority -bench Margin -benchtime 1x` |
| 203 random faults, beside growth, releases, expiry and four rollbacks: violations | 0 | 0. Meanwhile 1.45 million rows were refused, against 38 million checked | met | `$lab chaos --size 32MB` |
| a cut of 30 minutes, on direct links: ready after; rise in the other region's mean | 22 min; 10% | 18.2; 2% | met | `$lab storm --size 32MB --regions 2 --shards 1` |
| the same for a region on empty disks | 60 min; 10% | 47; 3% | met | `$lab cold-region`, with those flags |

The rest are of **older code**: `$lab SCENARIO`, with exact rows and TLS, on virtual machines of 8 cores. The worst of up to three valid runs.

| scenario | figure | target | measured | |
|---|---|---|---|---|
| `lossy`: 80 ms, 2% loss | budget used; mean | 90% | 97.7%; 26.2 s | met |
| `mesh`, at real speed, 80 ms | mean; p99 | 2 s; 5 s | 0.04; 0.59 | met |
| `shared-egress` | mean over `direct`'s | 1.25 | 1.32 | **missed** |
| `storm`: a cut of 30 minutes | ready after: mesh; direct with `auto` | 5; 22 min | 3.4; 8 | met |
| `cold-region`: empty disks | ready after, in a mesh | 15 min | 10 | met |
| both, mesh | the same | 10% | 678%, which is 0.11 s | **missed** |
| `leader-failover` | hosts that drop out; the worst minute's rise | none | none; 12 s, raised for about 9 min | met |
| `relay-failover` | the same | none | none; 4.4 s, for 3 min | met |

A shared egress has one order of rows for four regions' different lookups. In a mesh the other regions lose one of their four links, so `storm` and `cold-region` exit non-zero there.
A mesh with no spare budget misses the target for a while after it loses a relay or a link, and holds the bound with 2 to 4 minutes to spare.

## Cost of a row

    $lab cost --precision auto --speed N
    $lab cost --speed N

[The scenario](../lab/README.md#cost) has 2 GB, TLS, folders in memory, and four regions that are read. All of it runs on one virtual machine of 32 AMD EPYC cores and 128 GB.
Each column has the range of three runs at full length, with history for rollbacks on. [The journal](what-correctness-costs.md#cost) has every run, beside `172943cd`.

| | `auto` | exact | target | |
|---|---|---|---|---|
| `--speed`; runs that passed | 28; **one** | 24; all three | | |
| **rows a second** | **401,000 to 429,000** | **369,000** | 1,000,000; 700,000 | **missed** |
| origin CPU, µs a row | **17.0 to 19.8** | **26.5 to 29.6** | 0.25; 0.5 of [that of `8be687e0`](runs-of-cost.md), so about 12; 17 | **missed** |
| each relay, with its lookups | 3.2 to 3.4 | 2.1 to 2.3 | with `auto`, 0.4 of that of `8be687e0`, without lookups | not measured so |
| each plain host, with its lookups | 2.3 to 2.5 | 1.3 to 1.4 | the same | not measured so |
| the lab's own process | 6.5 to 7.4 | 6.3 to 6.8 | 3 | **missed** |
| an origin node's memory over its rows | 1.41 to 1.42 | 1.62 to 1.63 | 1.5, exact | **missed** |
| the same through `storm` | | | 2.3, exact | not measured |
| publish p99, ms | 418 to 631 | 89 to 154 | 250 | **missed** with `auto` |
| mean staleness, model seconds | 0.6 to 3.2 | 27.2 to 27.3 | | |
| error ×1e-6 | 6.2 to 15.2 | 83 to 84 | | |

With `auto` the cores were 79 to 81% busy. In the two runs that failed, other tenants of the machine's host took CPU time, and the origin acknowledged under 98% of the offered rate.
On older code, each run with `auto` had a spell of about ten real seconds in which the mean rose from 0.15 to between 3 and 5. Its cause is not known.

### The coder

    go test ./internal/feeding/coding -run - -bench Survey -benchtime 100x

Nanoseconds to encode; decode a row, in blocks of 50. Each is the best of 100 passes, in the worse of two runs on that kind of machine.

| row | AVX2 | plain Go | bytes |
|---|---|---|---|
| 128 fp16, exact | 728; 476 | 3,653; 3,233 | 134 |
| 128 fp16, rounded to 2^-11 | 636; 391 | 4,361; 3,971 | 50 |
| 16 fp16, rounded | 359; 200 | 863; 675 | 10 |
| 1,024 fp16, rounded | 3,206; 1,938 | 31,802; 29,623 | 376 |
| 128 bf16, rounded | 1,045; 774 | 5,444; 4,243 | 47 |
| 128 fp32, rounded | 671; 410 | 4,233; 3,873 | 50 |
| 128 int8 | 815; 608 | 3,709; 2,732 | 49 |

[The journal](vector-coder.md) compares AVX-512 and the earlier coder, on a busy machine.

### Faults on shared blocks

| | target | measured | | command |
|---|---|---|---|---|
| a leader dies and a region is cut off: other hosts that drop out; bounds until blocks are shared again | 0; 2, at 70% of the highest rate | 0; 1.1, in one run of 64 MB and two regions, a third as long | not measured at that rate | `$lab cost-faults --precision auto` |
| a host and a relay pause for 10 s and a relay is killed, at 731,000 rows a second in one shard: others that drop out; longest catch-up | 0 | 0; 13 to 14 s, in [three shortened runs](catching-up-under-load.md) | met | `$lab cost-catch-up --size 1GB --speed 95 --history 0` |
| seeds of the simulation that pass | 2,000 | 2,000 | met | `go test ./internal/simulation -run ShareBlocks -seeds 2000` |
| planted bugs that are caught | all | 136 of the 138 that were planted in `f3198efd`, and [the other two once mended](planted-bugs.md). 85 were not run | not shown | `make mutants` |

### At a low rate

These are [the runs beside the baseline](#beside-the-baseline), at 20,000 rows a second. The figures of `8be687e0` are from the same command on another machine, so a small difference may be the machines'.

| | `8be687e0` | today | target | |
|---|---|---|---|---|
| exact: origin CPU, µs a row | 76 to 79 | 53 to 60 | 30 | **missed** |
| its mean staleness | 25.4 to 25.6 | [above](#beside-the-baseline) | no worse | **missed** |
| `auto`: origin CPU, µs a row | | 47 to 54 | | |
| its mean staleness | 0.17 to 0.27 | above | no worse | met |
| its error ×1e-6 | 4.6 to 4.9 | above | no worse | met |

### Cuts, large tables and disks

The rest of this section is of **older code**, with few runs each, on virtual machines of 32 AMD EPYC cores. [bench/README.md](../bench/README.md) says what each benchmark does.

| | target | measured | command |
|---|---|---|---|
| an origin node's growth in a cut of 30 minutes, over `feeds.memory` | 1 | 0.67 | `$bench Cut -size 512 -speed 15` |
| origin CPU a row, with 100 million rows over 1 million | 1.5 | 1.17 to 1.31 | `$bench Growth -speed 20` |
| Gbit/s from one relay to 19 hosts, scaled to 3 TB: exact; `auto` | 16 | 8.2; 8.0 | `$bench RegionBytes -size 64 -speed 30` |
| disk writes a day over a node's rows: a relay; a plain host | | 99 to 123; 0 | the lab's `region-power-loss --size 32MB` |

### One link

`sudo $bench Link`, with a budget of 10 Gbit/s. The worst of three runs, but one for the last line.

| row | origin nodes × relays | Gbit/s | fullest window over budget | cores | µs a row |
|---|---|---|---|---|---|
| 128 fp32 | 24 × 2 | 9.96 | 0.994 | 23 | 6.7 |
| 128 fp16 | 24 × 2 | **6.42**: the machine ran out of cores | 0.66 | 29 | 5.0 |
| 128 fp16 | 3 × 2 | 3.05 | 0.31 | 13 | 4.9 |

### Starting again

| | measured | worked out for a shard of 125 GB | command |
|---|---|---|---|
| a relay loads its disk | 2.4 µs of CPU a row, or 3.4 with `auto` | 85 s, with 20 cores and a disk that reads 2 GB a second | `$bench RelayStart -size 256 -speed 40` |
| a plain host is filled after a crash | 266 bytes a row; 2.3 µs on its relays, and 3.3 on itself | 12 minutes | `$bench Fill -size 768 -speed 20` |
| a region has lost power for 2 minutes | all are ready after 390 to 437 s, or 143 with `auto` | 10 minutes, through two relays' cards of 25 Gbit/s | the lab's `region-power-loss --size 32MB` |

## Scale

The *full shape* has 24 origin nodes with 96 groups, and four regions of 24 shards with two relays and a plain host each: 312 processes, with a tiny model.

| | target | measured | | command and cores |
|---|---|---|---|---|
| the full shape is founded and ready | 60 s | 14; 12; 11 | met | `$bench FullShape -idle 5s`, on 32 |
| the cores that it takes when idle | 8 | 13.4; 12.4; 12.0 | **missed** | the same |
| its slowest of about 30 publishes of 1,000 rows | p99 100 ms | 305; 248; 302. The medians are 189; 146; 144 | **missed** | the same |
| 1,024 trainers open together | 10 s in the full shape | 25; 18; 14. All have published half a second later, and 2 to 6 leaders change | **missed** | `$bench IntakeOpen`, on 32 |
| a burst of eight times the load, with a node dead: its rate over the peak; normal again; memory | 80%; 15 s; bounded | over 100%; in the 8 s after it drained; 478 MB | met, in one run | `$bench IntakeBurst`, on 4 busy |
| CPU a row with 256 trainers and batches of 1,000, over large batches | 1.5 | 1.65, as the mean of six runs | **missed** | `$bench IntakeCost`, on 8 |
| 1,000 tables over one: origin CPU | 1.3 | 1.41, in one run | **missed** | `$bench Tables`, on 5 busy |
| the same: a relay's restart | 2 | 1.27 to 1.38; 1.15 on the same 4 cores | met | the same, on 14 against 6 |
| a relay with 3 million rows restarts; a shard of 125 GB, worked out without the disk's time | 3 s; 9 min | 2.4 to 2.8; 7 to 8 | met | `$bench RelayRestart`, on 12 |
| an import of 4 GB, over `8be687e0`'s speed | 5 | 1.7: 151, 167 and 191 MB/s, against 70, 100 and 129 | **missed** | `$bench 'Import$' -size 4000`, on 32 |
| 3 origin nodes become 6 and then 4, under load and with a loss of power: publishes; rows that fail | 0; 0 | 0; 0, and no extra bytes on links. [Earlier runs](growing-the-origin.md) counted a failed publish | met | `$lab grow --size 64MB --regions 2 --shards 1 --speed 15`, on 4 |
| the part of 100 Mbit/s that a link uses at 150 ms with 1% loss | all | 97% with buffers of 64 MiB; 28 to 46% with 2 MiB | met, with those buffers | `go test ./internal/network/link -run - -bench LongLossyLink -benchtime 1x` |
| every node is ready after faults, with large dense layers | 120 s | over 120 in two seeds, on busy cores. One of them took 86 in a second run | **missed** | `sudo audit/run . large-layers --seed 77101`, and 6602030 |
| the same, with a twelfth of the budget on the way back | 120 s | over 120. Seed 3419021 took 56, on `c7ff1788` | **missed** | `sudo audit/run . lopsided --seed 6602045` |
| a node keeps within its cgroup's memory through a cut | 900 MB | 844, where it takes 1,139 with room | met, in one run | [by hand](kernel-limits.md), on 3 |

## Releases, models and bulk loads

    $lab SCENARIO --size 16MB --speed 30 --regions 1 --shards 1 --partitions 6 --folders memory

One run each, with **one region**, on three cores that were over 90% busy, so the figures are only a guide. Times are model time, except a switch's. No row was refused, and no request mixed releases.

| scenario | loaded after (target 4 h) | the live mean meanwhile, from 27 s | its worst row | longest switch (target 5 s) |
|---|---|---|---|---|
| `bulk`: a table as large as the model is imported | 3 h 6 min | 69 s | 815 s | |
| `retrain`: a release is loaded and promoted, and the trainer moves over | 3 h 11 min | 73 s | 814 s | 2.3 s |
| the same, on a tenth of the link | 7 h 19 min | 45 s | 710 s | 2.3 s |
| the same, with `auto` | 1 h 26 min | 32 s | 636 s | 2.3 s |

    $lab two-models --size 48MB --speed 50 --warm-up 20m --measure 20m --shards 1 --folders memory

Three seeds, with four regions on 32 cores. One model publishes 11.5 times what its share can carry.

| the other model | target | measured | |
|---|---|---|---|
| rows refused | 0 | 0 | met |
| its mean over that of `direct`, alone on half the budget | 1.15 | 0.98: 24.9 to 25.0 s, against 25.4 to 25.7 | met |
| what models and releases add to a row, where there is only one | 3% | | not measured |

## Rollbacks

    $lab rollback --size 512MB --speed 2 --regions 1 --shards 1 --warm-up 6m --measure 5m
    $lab long-rollback --size 512MB --speed 3 --regions 1 --shards 1 --warm-up 6m --measure 23m

One run each, with one region, on three cores. Every step is 100 times its usual size for a while, and a leader dies during the rollback. No row was refused, and every host ended exact.

| | target | measured | |
|---|---|---|---|
| one bad minute is undone on every host after | 120 s | 264 s. The served error has fallen a thousandfold after 115 s | **missed** |
| ten bad minutes | 720 s | 610 s | met |
| the same at 3 TB, worked out | | the same, since the budget is the same share of the model | |
| what history adds to a row's CPU | 10% | 5.8%: 16.4, 16.5 and 18.0 µs, against 15.6 to 15.7 | met by the medians. The worst run added 15% |
| its disk, over a node's rows | | 6.4% a minute, so 2.1 times by default | |

The CPU is from `$lab cost --precision auto --size 666MB --speed 60 --warm-up '32s real' --measure '18s real'`, in turns with `--history 0` on 32 cores.

## Lookups

Redis 8.8 and Valkey 9.1 have as many shards as Freshet, and the same certificates and cipher. The comparisons with them are from six cores of a virtual machine of 32 AMD EPYC cores, which was overloaded.
The servers took short turns, so trust the ratios and not the times. [The journal](a-fair-peer.md) has every run.

### A ranking request

Four shards, while 20,000 rows a second are published. A ratio is the better peer's time over Freshet's, so above 1 Freshet is faster. The ranges cover two runs, and the times are from the quieter one.

    $bench Ranking -turns 3 -peers redis-server,valkey-server -python $PWD/.venv/bin/python    # one shard: -ranking-shards 1

| | time, ms | a bare TLS echo | target | ratio | |
|---|---|---|---|---|---|
| 26 tables × 512 ids from Python, median: a thread; `asyncio` | 8.9; 9.5 | | 3 | 1.8 to 2.2; 1.8 to 2.1 | **missed** |
| the same from Go; with `Recycle` | 5.7; 5.2 | 2.0 | 3 | 1.4 to 1.6, both | **missed** |
| Go's p99, of under 200 requests | 16 | 6.8 | 3 | 1.2 to 1.4 | **missed** |
| the median on one shard: Python; Go | 15; 16 | 4.7 | | 2.4 to 2.6; 1.8 to 1.9 | |
| 100 tables × 1,000 ids, of under 10 requests: Python; Go | | | | 2.3 to 2.6; 0.9 to 1.8 | |
| one table, 10 ids: Python; Go | 0.50; 0.16 | 0.15 | | 0.6; 1.0 to 1.3 | Python is 1.7 times **slower** |
| the same on one shard | 0.50; 0.09 | 0.04 | | 0.4 to 0.5; 0.4 to 0.6 | 1.6 to 2.7 times **slower** |

### One host

    go run ./cmd/freshet-lab serve --size 128MB --rounds 3 --length 2s --parts latency,cost --redis-server PATH

The first three lines are of the part `cost`, with `--first-core=-1`. The others are from [two runs](a-lookup-costs-what-it-wakes.md#measured-again) on half of such a machine, while a lab ran on the other half.

| | target | measured | |
|---|---|---|---|
| million rows for each CPU second, in batches of 100 | | 0.86 to 1.14 | |
| that over Redis's; Valkey's | 2 | 1.04 to 1.10; 1.31 to 1.45 | **missed** |
| the same ratios in batches of 5,000 | | 1.5 to 1.9; 2.1 to 2.2 | |
| p99 at 2,000 lookups a second | | 0.98 and 1.21 ms | |
| times that, while it catches up | 1.5 | 2.6 and 4.0 | **missed** |
| times that, while it applies 50,000 rows a second | 1.5 | 2.2 and 1.9 | **missed** |

The figure while applying includes the lab's own delay, since one process publishes and times: in an earlier run of the part `control`, that raised an idle Redis's p99 from 0.89 to 54 ms.
The next figure is from that earlier run too, since which catch-ups have changed.

    go run ./cmd/freshet-lab serve --parts importing --size 128MB --shard-hosts 10 --writes 100000 --cores 12 --rounds 1 --length 2s

| | target | measured | |
|---|---|---|---|
| a relay's p99 on a full link (2.8 ms): over a quiet host's; over that of a plain host which takes the same rows | 1.5 | 4.0; 1.35 | **missed** |

The rest of this section is of **older code**. With `serve --size 1GB`, on two cores of a machine of eight:

| | target | measured | |
|---|---|---|---|
| a reader's p99.9 while a host stalls; dies | 50 ms | 21; 9 ms, and no lookup failed | met |
| memory over rows: a shard of 2 GB; 1 GB; 128 MB | 1.15 | 1.14; 1.16; 1.33. Redis 7 takes 1.57 | met from 2 GB |
| further memory while overloaded | bounded | 450 MB | met |

A relay that serves, in a shard of 21 hosts at 100,000 rows a second, with TLS, on a virtual machine of 32 cores:

    go run ./cmd/freshet-lab serve --parts importing --size 256MB --writes 100000 --cores 32 --rounds 1 --length 3s

| | target | measured | |
|---|---|---|---|
| memory over rows: 256 MB; 2 GB with `--shard-hosts 10` | 1.3 | 1.49; 1.18 | met at 2 GB |

## Clients and tools

### The Python client

    python python/bench/publishing.py --seconds 5

One process publishes rows of 128 fp16 to an origin with no regions, on 32 cores. The versions took turns, three times each.

| thousand rows a second | `8be687e0` | now | ratio | target | |
|---|---|---|---|---|---|
| exact | 674 to 703 | 1,109 to 1,192 | 1.7 | 5 | **missed** |
| `auto`, which chose no step in that time, on a slower machine | 412 to 599 | 700 to 923 | 2.1 | 5 | **missed** |

The client takes 1.2 µs of CPU a row, and the origin about 7.

The next table is of **older code**, from `python/bench/throughput.py`. With TLS, a region fed in full, and rows of 128 weights, three runs on 30 quiet cores gave these thousands of rows a second.
On a busy machine, publishing fp16 fell to 300 and at worst to 79 ([journal](the-python-client.md)).

| | fp16 | int8 | fp32 |
|---|---|---|---|
| publish | 639 to 694 | 684 to 719 | 376 to 386 |
| look up | 1,022 to 1,068 | 871 to 980 | 675 to 743 |

### A mirrored step

    python python/bench/torchrec_step.py --turns 8

TorchRec's DLRM with 26 tables trains on one CPU thread, beside a cluster on other cores. This is one run. Nothing has run on a GPU.

| | target | measured | |
|---|---|---|---|
| a step with the mirror over one without | 1.05 | 1.065 ± 0.023 | **missed** |
| the most that the mirror is behind its trainer | 2 s | 1.24 s | met |

### Import and export

`$bench Snapshot -size 512`, three runs of **older code**, with 2 million rows of 256 bytes and no TLS. The tool and six nodes shared nine cores
with much other work (load average near 100), so the speeds are a floor.

| | MB/s | the tool's CPU seconds a GB | its peak memory, MB |
|---|---|---|---|
| export | 237-600 | 2.4-3.3 | 236-300 |
| import, nothing differs | 134-479 | 4.9-7.2 | 436-512 |

[Scale](#scale) has an import of new rows. With SeaweedFS on the same two cores, an import [from S3](files-where-users-keep-them.md#times) takes 1.8 times as long as from a disk, and an export 2.6 times.

## On separate machines

[separate-machines.md](../docs/separate-machines.md) has the commands. All machines were virtual. All but the first of these subsections are of **older code**.

### Three million rows a second

**Three million is the highest step that passed, in one run. The target of 23 million is missed.** No run showed a wrong answer, a lost row or a window over its budget.

These are [`three-million.yaml`](../lab/machine/three-million.yaml) and [`ten-million.yaml`](../lab/machine/ten-million.yaml), by [`play.sh`](../docs/separate-machines.md#millions-of-rows-a-second) with `MTU=9000`:
10 and 33 GB at speed 40, 64 trainers, TLS, four regions at 80 ms, and a bound of 60 real seconds. The machines had 3 to 8 AMD EPYC cores. Their speeds differed over twofold, and their network was a tunnel.
Rates, latencies, errors and costs are of the minute before the faults. [The journal](three-million-rows.md) has six earlier runs on smaller clusters, which all failed.

| | target | 3 million, `auto` | exact, on the same machines | `auto`, earlier | 10 million, `auto` |
|---|---|---|---|---|---|
| outcome | | **passed** | void: it started 4 s late | failed, and its faults came too late | failed |
| commit | | `40f96cd5` | `40f96cd5` | `aa8e2b3d` | `0a896ec2` |
| machines; their cores | | 160; 928 | 160; 928 | 160; 928 | 284; 1,840 |
| origin machines | | the fastest 48 of 60 | the same | 48 | 100 |
| shards | | 8 | 8 | 8 | 10 |
| million rows a second | 3, or 10 | 3.08 | 3.08 | 3.08 | **8.73** |
| publish p99, ms | 250 | 168 | 208 | **485** | **1,583** |
| mean staleness in the worst region, real s | 0.3, with `auto` | 0.036 | 0.85 | 0.046 | **1.1** |
| total error ×1e-6 | | 9.7 | 108 | 10.8 | 91 |
| an origin leader and a relay lose power: longest stall of publishes, s | | 1.7 | 1.7 | | 4.2 |
| that relay is ready after its start, s | | 35 | 21 | | 69, once the writes had ended |
| other hosts that dropped out | 0 | 0 of 95 | 0 | 0 | **11 of 119,** ten before the faults |
| rows failed | 0 | 0 | 0 | 0 | 0 |
| origin CPU, µs a row | | 31.0 | 39.8 | 33.9 | 26.6 |
| a relay; a plain host, µs for each row of its shard | | 3.4; 2.0 | 2.6; 1.4 | 3.6; 2.1 | 2.8; 1.4 |
| the lab, µs a row | 3 | **15.3** | **14.8** | **14.5** | **9.7** |
| an origin node's memory over its rows | | 1.84 | 2.43 | 1.61 | 1.82 |
| fullest window | 1 | 0.92 | 0.99, without its first 4 s | 0.93 | 0.93 |

**Cores stop the higher steps.** At most 2,048 could be had. With as much room as in the run that passed, 10 million would take 3,060 and 23 million 7,000.
With the room of the run at 10 million, the origin alone would take 1,820 for 23. In that run, about a tenth of the origin machines were too slow to lead, and the slowest relays fell behind their shards.

| worked out by `freshet plan`, as in [sizing.md](../docs/sizing.md#the-origin) | target | | |
|---|---|---|---|
| origin machines of 32 cores and 768 GB for 3 TB: `auto`; exact | 28 | 38; 49. Memory alone needs 28 | **missed** |

### 20 GB

[`twenty-gigabytes.yaml`](../lab/machine/twenty-gigabytes.yaml), once, on 73 machines of 2 to 4 cores, with exact rows, TLS, and links of 66.7 Mbit/s and 80 ms.
An origin leader and a relay lose power, and then Europe is cut off for 30 minutes.

| | target | measured |
|---|---|---|
| mean staleness; worst row, before the faults | 40 s; 600 s | 23.9; 583 |
| budget used; fullest window | 96%; 1 | 98.2%; 0.992, or at most 1.005 if clocks were 50 ms off |
| Europe ready after the cut; the others' rise | 22 min; 10% | 16.4; none |
| longest wait for a publish | | 3.8 s |
| rows checked; wrong, backward, too stale or lost | none | 15.0 billion; none |

### Origin scale-out

`freshet-lab flood` with batches of 4,096 rows, on nodes of four cores and two groups each, without TLS. **No region was being fed.**

| nodes | million rows a second | of linear (target 80%) | p99 at two thirds of that (target 100 ms) |
|---|---|---|---|
| 3 | 0.52 to 0.88, in 16 runs | 100% is their mean | 47 to 77 ms |
| 6 | 0.97 to 1.31, in 4 | **68** to 91% | 59 to 80 |
| 12 | 2.00, 2.34 | **70**, 81% | 78, **133** |
| 24 | 3.52, 4.31 | **61, 75%** | 79, **480** |

The slowest machine sets the pace: against the slowest cluster of three, 24 nodes reach 85%. The rest is an entry's fixed cost of 165 µs, since each batch is split over all groups.

### Two thousand hosts

[`fleet.sh`](../lab/machine/fleet.sh), on ten machines, with a small model and no TLS.

| | target | measured |
|---|---|---|
| 2,016 hosts against 32: bytes between sites; mean staleness | 10%; 1 s | +1.2%; +0.001 s |
| the origin's CPU | 10% | -12% and +19%, which is within the machines' noise |
| 504 hosts restart at once on empty disks (one run) | no extra bytes, no harm | none; all were ready after 15 s |

## What safety costs

Each was measured on **older code**, when its check was added.

| | cost | method |
|---|---|---|
| TLS | under 2% of mean staleness, and no CPU that the noise does not hide. A fifth of lookups' speed in batches of 100, and a tenth in batches of 5,000 | [`direct` and `serve`, with and without `--no-tls`](tls-within-the-budget.md) |
| checksums against flipped bits | 4 bytes a row; about 50 ns to read it, 69 ns at each end of its answer, and 0.4 µs to publish it | [benchmarks of each check](bugs/63-flips-on-the-way.md) |
| a relay syncs a seal before it takes in rows | some tens of milliseconds on a row's way | [one run](bugs/served-before-it-is-noted.md) |
| a restarted host waits for all that was published before its start | It is ready after 198 model seconds on a full link, against 20 without that rule. | [one run each](one-rule-for-a-restart.md#what-it-costs) of the lab's `host-restart --size 32MB --regions 2`, on four cores |
| a cold start waits for the relays | The first publish is acknowledged after a median of 2.8 s, against 1.3 without that rule. | [three origin nodes killed and started, with two relays up](witnessing-a-cold-start.md) |

Guards and expiry cost the leader this much a row, by `go test ./internal/publishing/ledger -run - -bench 'Guards|Expiry'`, in two runs on a busy machine:

| watching the scale, which is always on | `max_norm` | `max_move` | counting, 16 times in a `ttl` | expiring a row |
|---|---|---|---|---|
| 4 ns | 58 ns | 0.49 µs | 0.18 µs | 1.3 µs |

## The audit

[The audit](../docs/testing.md#the-audit) played its 107 scenarios once each, on seed 171625, on `f99573ec`. **98 held, and 9 failed.** None showed a lost row, a wrong or stale answer, or a broken budget.
They had 3,443 faults, and 1.27 billion rows were checked. The fullest window was 98.3%. None had a high rate. They ran eight at a time on 14 busy cores.

| failed | how |
|---|---|
| `reshard` | A region refused for 215 s, and its change of relays did not end in two minutes. |
| `call-off`, `sublease`, `islands`, `crash-loops`, and `reshard` again | Near the bound, a host refused a reader some rows that it gave to others just before and after. |
| `expiry`, `both-relays`, `resets`, and `islands` again | The last read of one partition at the origin had no answer. |
| `together` | The audit left out a `--force` that the manual asks for. It is mended. |

All nine held when they were played once more. Lack of CPU is the likely cause of most, but that is not proved.
`lopsided` and `large-layers` held, but have failed on other seeds: see the [known issues](../docs/known-issues.md). Later fixes, to releases, rollbacks and the PyTorch adapters, have not met the audit.
[The journal](runs-of-the-audit.md) has the commits, the seeds, the runs of other scenarios, and what was not covered.

## Compare with 8be687e0

Today's clients refuse the servers of `8be687e0`. Commit `62fd7946` has that product unchanged, and this scenario.
Run the two in turn on one machine, each at the highest speed that it sustains:

    git worktree add ../before 62fd7946
    (cd ../before && sudo go run ./cmd/freshet-lab run cost --precision auto --speed 14)
    (cd ../before && sudo go run ./cmd/freshet-lab run cost --speed 18)

## One shard

On a virtual machine of 32 AMD EPYC cores with AVX2. [The journal](the-shard-benchmark.md) has every run.

| | measured |
|---|---|
| `wide`: the highest rate held | 700,000, in one run. The one run at 960,000 **did not finish** in 125 s |
| `wide` at 700,000: a host's CPU for a row; a relay's | 1.14 µs; 4.3 µs |
| `faults` at 600,000: caught up after the pause; the death; the return; the crash | 25 s; 2.0 s; 33 s; 62 s, in [one run](a-position-in-the-relays-log.md#what-was-measured) that was stopped before its verdict |
| `large`: a crashed host is ready after | 30 s |
| `large`: rows stop at a relay's death for | 7.4 s |

## The last figures from before the rebuild

Here `$lab` is `sudo go run ./cmd/freshet-lab run`, and `$bench` is `go test ./bench -run - -benchtime 1x -bench`.

### Freshness on 16 cores

    $lab direct --size 128MB --speed 20 --seed N [--precision auto]

These are [three seeds](what-correctness-costs.md#direct) on 16 cores, from before the rebuild.

| | exact | `auto` | target |
|---|---|---|---|
| **mean staleness** | **26.8 to 27.1 s** | **0.07 to 0.09 s** | 40 s: met |
| 99th percentile | 228 to 230 s | 0.8 to 1.2 s | |
| worst row | 315 to 319 s | 4.3 to 5.3 s | 600 s: met |
| error | 95e-6 to 96e-6 | 3.6e-6 to 4.2e-6 | |
| budget used | 99.3% | 95 to 97% | 96% if exact: met |
| fullest 10 s window | 99.4% | 99.2% | 100%: met |

### Other methods

    $lab direct --size 256MB --no-bound FLAGS

This is the same workload, as the worst of three seeds on 8 cores. The runs are older still, from about `8be687e0`, when Freshet's own mean was 22 s.

| method | mean staleness | error | flags |
|---|---|---|---|
| uncompressed rows, oldest change first | 342 s | 800e-6 | `--policy oldest-first --coding raw` |
| the 1% that moved most, every 15 s (QuickUpdate's method, tuned) | 334 s | 772e-6 | `--policy top-k --coding raw` |
| the top 5% every 10 minutes, as QuickUpdate publishes it | 2,161 s and growing | 2,831e-6 | those, and `--top-k-every 10m --top-k-share 0.05` |
| Redis replication | 1,956 s and growing | 3,739e-6 | `--system redis` |

### Three recommenders

[The example](../python/examples) trains three small recommenders on MovieTweetings, and serves each through 300 kbit/s. The table gives how much higher the served model's log loss is than the live model's, as the mean of [three runs](rounding-real-gradients.md) from about `8be687e0`. Lower is better.

| served as | matrix factorisation | a tower over three tables | a tower over normalised rows |
|---|---|---|---|
| periodic snapshots, without Freshet ([a separate run](an-online-recommender.md)) | 0.049 | | |
| fp16, exact | 0.0143 | 0.0239 | 0.0212 |
| bf16 | 0.0093 | 0.0169 | 0.0145 |
| int8 | 0.0045 | 0.0167 | 0.0144 |
| **fp16, `auto`** | **0.0014** | **0.0106** | **0.0084** |
| fp16, exact, with no budget | 0.0001 | 0.0011 | 0.0004 |

### Clients

These are from before the rebuild.

| command | result |
|---|---|
| `python python/bench/publishing.py --seconds 5` | One Python process publishes 1.1 to 1.2 million exact rows of 128 fp16 a second, in three runs. |
| `python python/bench/torchrec_step.py --turns 8` | A mirror adds 6.5% ± 2.3% to a step of TorchRec's DLRM on one CPU thread, in one run, and is at most 1.24 s behind. The target of 5% is **missed**. |
| `$bench 'Import$' -size 4000` | An import of 4 GB runs at 151 to 191 MB/s, in three runs. |
