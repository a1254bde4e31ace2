# Runs of the lab, up to 8be687e0

All figures are from [the lab](../lab/README.md), on the `reference` workload unless another is named, in model seconds. Where there are
three seeds, each column has the worst. No run of Freshet on this page broke a promise, apart from the bound where that is switched off.

**The baseline is commit `71ad8a8`,** the first that did the main job under the lab. The peers were measured with it.
Runs are at 256 MB and speed 10. Run alternately on one machine of 32 cores, with seeds 1 to 3. Freshet has TLS, and the baseline has its bound off.

| | mean, each seed | p99 | worst | late | error ×1e-6 | budget used | budget peak |
|---|---|---|---|---|---|---|---|
| **`c376691`** | 22.2, 22.3, 22.1 | 235 | 587 | 0% | 70.3 | 99.2% | 0.994 |
| baseline | 362, 363, 362 | 856 | 910 | 25% | 840 | 99.2% | 0.994 |

One fix came after `c376691`, to when an idle origin writes a checkpoint. An earlier series, at `e9d1409`, shared a busy machine with a second lab:
it gave 22.2 s, and twice was void with 28.8 and 27.6. A void run is one whose trainer fell over 2 s behind, which fails it.
The second lab gave 48.6 s and an error of 153 for oldest-first (seed 1), and 28.3 s for `shared-egress` (seed 2), which is 1.27 of `direct` and still misses. Its other four runs were void.
Elsewhere each run had a virtual machine of 8 cores, where a busy host adds up to 2 s. Beside the peers, "Freshet" is `ae3c353`, without TLS.
At the default 512 MB, on 32 cores, that commit gave a mean of 22.2 s, took 7 minutes and peaked at 16 GiB.

## With precision auto

`direct` at speed 1, on machines of 8 cores, with 256 MB unless another size is given. Errors are ×1e-6. No run had a violation, and the fullest window was 0.993.
[The journal](precision-against-its-targets.md) has the commits, and the runs that were void or failed.

| | mean | p99 | worst | `total_error` | `weighted_error` | link used | target |
|---|---|---|---|---|---|---|---|
| exact | 24.3 | 254 | 585 | 76 | 764 | 98% | |
| `auto`, seed 1 | 0.056 | 0.78 | 4.8 | 4.5 | 13 | 90% | mean 0.5, worst 60, error 10: met |
| `auto`, seed 2 | 0.059 | 0.81 | 6.1 | 3.5 | 12 | 94% | met |
| `auto`, seed 3, for 27 minutes | 0.048 | 0.70 | 1.0 | 3.7 | 11 | 92% | met |
| bf16 | 1.5 | 22 | 581 | 11 | 85 | 98% | |
| int8 | 0.026 | 0.48 | 0.8 | 35 | 41 | 64% | |
| `budget-drop`: `auto`, a fifth less | 0.056 | 0.76 | 18 | 8.1 | 17 | 91% | mean 0.5 within 10 minutes: met. The worst minute was 0.14 |
| `half-budget`: `auto`, 512 MB | 0.45 | 6.2 | 577 | 38 | 79 | 98% | none refused, mean 3, error 50: met |
| `half-budget`: `auto`, for 27 minutes | 0.75 | 6.9 | 271 | 40 | 93 | 96% | met |
| `half-budget`: bf16, at speed 10 | 61 | 490 | 586 | 221 | 2,185 | 98% | |
| `half-budget`: int8 | 3.4 | 47 | 583 | 56 | 249 | 96% | |

With exact rows on half the budget, hosts refuse. At 128 MB, half the budget is 213 kbit/s, of which headers take a fifth. There `auto` misses the error target, with 54 to 59 in a run that was stopped early.

The other workloads, with two regions and one seed. The target is a `weighted_error` of at most 1.1 times exact's, or 1.

| | size, speed | `weighted_error`: exact; `auto` | mean: exact; `auto` | `total_error`: exact; `auto` |
|---|---|---|---|---|
| `ekko`, where `auto` does not round | 128 MB, 1 | 0.40; 0.45 | 0.00; 0.00 | 0.08; 0.08 |
| `trending` | 128 MB, 1 | 91; 15 | 1.1; 0.00 | 9.2; 3.3 |
| `no-skew` | 64 MB, 10 | 4,455; 30 | 60; 0.00 | 446; 4.7 |
| `quickupdate` | 64 MB, 10 | 4,474; 142 | 205; 2.1 | 447; 72 |
| `small-rows` | 64 MB, 10 | 664; 12 | 26; 0.08 | 66; 2.7 |
| `large-steps` | 64 MB, 10 | 23,650; 513 | 51; 0.59 | 2,365; 99 |
| `starvation` | 64 MB, 10 | 55,170; 7,703 | 56; 3.3 | 5,517; 1,176 |
| `mixed`, whose error is mostly deletes that arrive late | 64 MB, 10 | 379,200; 318,600 | 12; 1.6 | 37,930; 31,870 |

With `auto`, `tangle`, `storm`, `chaos` and `starvation` had no violation. After `storm`'s cut, Europe was ready in 8 minutes against 16 with exact rows, and the step did not move.

    lab="go run ./cmd/freshet-lab run --size 256MB --speed 1"   # as root; each takes an hour
    $lab direct --precision auto
    $lab direct --format int8
    $lab half-budget
    $lab budget-drop

## Rows that code less well

The reference's rows cross the link 1.9 times smaller than they are served. Real training can give 1.5, and so does `large-steps`, whose steps are four times as large.
With exact precision the mean then doubles, and misses the target of 40 s. No host refused. Same size, speed and seeds, each on a machine of 8 cores:

| | mean, each seed | p99 | worst | late | `total_error` ×1e-6 | link used | budget peak |
|---|---|---|---|---|---|---|---|
| `--workload large-steps` | 50.5, 47.6, 47.6 | 440 | 570 | 0% | 2,310 | 98.8% | 0.994 |

The first seed's cores were 86% busy. Steps four times as large make the error of the same wait 16 times as large, so this error is not comparable with the reference's.

## Beside the peers

At the reference budget. Raw rows cannot hold the bound here, so all but the first two rows ran with it switched off.

| | mean, each seed | p99 | worst | late | error ×1e-6 | budget peak | wire MB |
|---|---|---|---|---|---|---|---|
| **Freshet** | 22.3, 22.4, 22.2 | 235 | 586 | 0% | 69.5 | 0.993 | 832 |
| oldest-first, delta coding | 47.8, 48.0, 49.3 | 140 | 157 | 0% | 154 | 0.994 | 832 |
| baseline: raw rows, simple priority | 362, 363, 363 | 856 | 907 | 25% | 841 | 0.994 | 843 |
| oldest-first, raw rows | 342, 342, 342 | 831 | 899 | 22% | 800 | 0.994 | 843 |
| top-k at its best: 1% every 15 s | 326, 334, 330 | 814 | 885 | 20% | 772 | 0.994 | 851 |
| top-k, as QuickUpdate: 5% every 10 min | 2,145, 2,161, 2,142 | 3,587 | 3,599 | 87% | 2,831 | 0.994 | 272 |
| Redis replication | 1,951, 1,956, 1,954 | 2,940 | 2,946 | 93% | 3,739 | 1.001 | 785 |

At twice the budget. Freshet was run with raw rows and one seed.

| | mean, each seed | p99 | worst | late | error ×1e-6 | budget peak | wire MB |
|---|---|---|---|---|---|---|---|
| Freshet, raw rows | 21.6 | 217 | 585 | 0% | 57.0 | 0.994 | 1,605 |
| baseline: raw rows, simple priority | 37.0, 37.5, 36.9 | 386 | 544 | 0% | 183 | 0.995 | 1,614 |
| oldest-first, raw rows | 47.2, 47.3, 47.4 | 136 | 150 | 0% | 150 | 0.995 | 1,607 |
| top-k, as QuickUpdate: 5% every 10 min | 2,141, 2,157, 2,140 | 3,587 | 3,599 | 87% | 2,817 | 0.716 | 326 |
| Redis replication | 1,489, 1,493, 1,492 | 2,292 | 2,292 | 90% | 2,909 | 1.001 | 1,569 |

With QuickUpdate's own interval and share, top-k uses 24% of the link, and was still getting staler when the hour ended. So was Redis, which is held to the budget by the shaper alone.
With [those that suit it best](a-fair-top-k.md), which are its default here, it uses 99% and does about as well as oldest-first. That row was measured later, with TLS, on 8 cores that were 84 to 88% busy.

    lab="go run ./cmd/freshet-lab run direct --size 256MB --seed 1"   # as root; also seeds 2 and 3
    $lab
    $lab --policy oldest-first
    $lab --policy oldest-first --coding raw --no-bound
    $lab --policy top-k --coding raw --no-bound
    $lab --policy top-k --coding raw --no-bound --top-k-every 10m --top-k-share 0.05
    $lab --system redis --no-bound
    $lab --coding raw --no-bound        # in a checkout of 71ad8a8
    # Add --budget-scale 2 for the second table, where only top-k and Redis need --no-bound.

## Against the targets

At `594bbf6`, with TLS, one run to a virtual machine. The last column is `ae3c353`, without TLS and on quieter machines.

| scenario | figure | target | worst of three | | before |
|---|---|---|---|---|---|
| `direct` | mean | 40 | 24.6 (23.0, 24.3) | met | 22.4 |
| | mean over oldest-first's, same coding | 0.6 | 0.51 | met | 0.47 |
| | error over oldest-first's | 0.5 | 0.499 (0.45, 0.47) | met, barely | 0.46 |
| | worst row; late share | 600; 0.001 | 588; 0 | met | 586; 0 |
| | budget used; fullest window | 96%; 1 | 99.0%; 0.994 | met | 99.2% |
| `lossy` (80 ms, 2%) | budget used; mean | 90% | 97.7%; 26.2 † | met | 97.8%; 25.7 |
| `mesh`, speed 1, 80 ms | mean; p99 | 2; 5 | 0.04; 0.59, in one run of 25 minutes | met | 0.04; 0.61, on 1,691 MB of wire bytes, twice `direct`'s |
| `shared-egress` | mean over `direct`'s | 1.25 | 1.32 (1.16, 1.23) | **missed** | 1.257 |
| `shared-egress-storm` | the others' rise; all stay ready | 10% | 2.3% † | met | 4.9% |
| `storm` | ready after, direct; mesh | 22; 5 min | 16.6; 3.4 | met | 16.0; 3.2 |
| `cold-region` | ready after, direct; mesh | 60; 15 min | 44.0; 10.0 | met | 43.3; 9.9 |
| both, direct | the others' rise | 10% | 0.9% | met | 3.1% |
| both, mesh | the others' rise | 10% | 678%, which is 0.11 s | **missed** | 1,610%; 0.27 s |
| `--workload no-skew` | hosts stay ready; mean | | yes; 59.9 † | met | 53.6 |
| `leader-failover` | no host drops out; worst minute's rise | | none did; 12 s, raised for about 9 min a fault † | met | 14 s |
| `relay-failover` | the same | | none did; 4.4 s, for 3 min † | met | 1.8 s |
| coder, fp16 | length over the ideal's | 1.07 | 0.94 to 0.99 on Gaussian and Adagrad steps; 1.02 with heavy tails; 1.05 with sparse steps | met | 1.08 |
| | MB/s a core, in and out | 400 | 500 and 567 on a quiet host. [Later](delta-coding.md#other-rows), on a slower one, 304 and 418; with heavy tails 93 and 296 | met on a quiet host, but for heavy tails | |

† One or two of the three runs are left out, because the lab's own trainer fell 2.6 to 11 s behind, which fails a run. Their means were worse: 34 and 36 in `lossy`,
with 94% of the budget used, and 70 with no skew, where 0.6% of rows were late or refused.

- **Shared egress** gave 28.5 to 30.3 s, and each seed's ratio sets two different machines against each other. Two earlier pairs gave 1.251 and 1.250.
  About 15% over `direct` is the cost of one order of rows for four regions' different lookups ([journal](routes.md)).
- **In a mesh** the others' usual mean is a few hundredths of a second, and they lose one of their four links. The rise is over a tenth, as it can be
  with no fault at all. So those two scenarios exit non-zero in a mesh ([journal](losing-a-neighbour.md)).
- **A new leader** is told the read rates by the relays. That lowered its rise a little, but did not shorten it ([journal](read-rates-after-a-failover.md)).

## What each part gives

One seed, at commit `286c62e` where not in a table above; routes and recovery order at 128 MB.

| | mean | error ×1e-6 |
|---|---|---|
| nothing: oldest-first, raw rows | 342 | 797 |
| priority alone (bound off) | 165 | 462 |
| delta coding alone | 47.8 | 151 |
| both | 22.3 | 69.5 |
| routes alone, over four times the links | 3.0 | 14.1 |

The recovery order saves little once rows are coded: after a cut, 16.0 minutes against oldest-first's 16.4, and from empty disks
43.3 against 46.8. It matters on a link with no room ([journal](deadlines-and-recovery-order.md)).

## Other workloads

One seed, at 128 or 256 MB, at commits `8be934f` and `286c62e`, on direct links at the reference budget.

| | mean | oldest-first's | error over oldest-first's | worst |
|---|---|---|---|---|
| reference in fp32 | 50.8 | 114 | 0.48 | 563 |
| reference in bf16 | 1.3 | 2.4 | 0.61 | 527 |
| reference in int8 | 1.3 | 1.9 | 0.82 | 566 |
| `no-skew` | 53.2 | 60.6 | 0.67 | 533 |
| `trending` | 0.79 | 4.2 | 0.04 | 419 |
| `mixed` | 8.3 | 13.0 | 0.49 | 590 |
| `quickupdate`, which misses the target under either order | 158 | 329 | 0.55 | 813 |

`ekko` fits in a tenth of the link, and no row was over 1.1 s stale.

## Faults

These runs had dedicated relays. The [journal](the-region-against-its-targets.md) has those with relays that serve.

The fault scenarios were run with TLS at `2c40647`, on direct links and in a mesh, mostly at 128 MB. `chaos`, `tangle`, `overload`, `starvation` and `tombstones` were run again
at `594bbf6` or later. With the runs above that is over 9 billion rows checked, and none of the four promises broken. [audit.md](runs-of-the-audit.md) has an independent check.

All are at the reference budget but `refill` and `many-hosts`, which need idle links to count bytes. Under `starvation` the creeping rows were at most 604 s stale and their error did not
grow; with QuickUpdate's top-k they were 21,678 s stale and it grew by 640%. `storm` and `cold-region` in a mesh miss one expectation, as above.

These were run again, once each, at 64 to 256 MB. No promise was broken. Those after `e9d1409` had nine slow cores, and the larger ones kept them over 90% busy.

| scenario | commit | result |
|---|---|---|
| `chaos`; with a shared egress | `e9d1409` | passed, with 13% of lookups late or refused, where it had been 38 to 44%; passed, with 38%, where it had failed |
| `storm`; `shared-egress-storm` | `e9d1409` | ready after 16.5 min; 6.2 |
| `leader-failover` | `e9d1409` | no host dropped out. The worst minute rose by 8.6 s |
| `tangle`, direct and in a mesh | `e9d1409` | passed. On direct links the fullest window read 1.001, with gaps between samples that leave 1.6% of doubt |
| `origin-faults`, `disk-faults`, `budget-faults`, `refill`, `host-restart`, `rolling-restart` | `e9d1409` | passed |
| `cold-region` | `818e4f6` | ready after 44.5 min; the others rose by 3% |
| `relay-failover`, `replace`, `overload`, `stranded`, `detour` | `818e4f6` | passed. Before [the lab went first](a-lab-that-goes-first.md), three of them and `cold-region` had been void |
| `slow-link` | `c376691` | passed on two seeds, with rows at most 683 and 797 s stale. It had **failed** at `818e4f6`, [on a link that flapped](slow-links.md) |
| `lost-relay` at 128 MB, `uneven-mesh`, `starvation` | `c376691` | passed, with rows at most 641, 734 and 867 s stale |
| `tombstones` at 64 MB | `e0c28df` | passed. It had **failed** twice at `c376691`, [on slow checkpoints](bugs-found-by-the-lab.md#a-slow-checkpoint-kept-tombstones) |
| `chaos` in a mesh, at 48 MB on 16 cores | `e0c28df` | passed, with 1.3% of lookups late or refused. `818e4f6`, beside it, had 0.9% |
| the same at its own 128 MB, on 9 and 14 cores | `c376691`, `e0c28df` | void both times, with 47% and 58% late or refused. In the second, two origin nodes that gave up on full disks exited so late that the lab counted crashes |

On 8 cores, `tombstones` twice and `starvation` with a shared egress once were void, because the lab's trainer fell behind. `tombstones` passed on 14 cores.
`tangle` failed at `594bbf6` on [a real bug](bugs-found-by-the-lab.md#a-clock-set-back-closed-a-hosts-connections), and passes at `ea9f1d4`. `long-cut` passes on direct links, and has not been run in a mesh at its own size.

## Scale

| | target | measured | baseline | |
|---|---|---|---|---|
| [20 GB on 73 machines](runs-on-separate-machines.md#20-gb) | `direct`'s and `storm`'s | mean 23.9 s; ready after 16.4 min; no violation | not run | met. An earlier run, with 24.4 s, failed on the lab's own lateness |
| [2,016 hosts](runs-of-a-host.md#two-thousand-hosts) against 32: bytes; staleness; origin CPU | 10%; 1 s; 10% | +1.2%; +0.001 s; -12% and +19% | not run | met, but CPU is lost in noise |
| 504 of them restart | no extra bytes, no harm | none | not run | met, in one run |
| [origin CPU](../docs/results.md) for a row | 8 µs | 23 to 34; the last changes save a few percent | 31 | **missed** |
| [scale-out](runs-on-separate-machines.md#origin-scale-out) to 24 machines | 80% | 75%, 61% | not run | **missed** |
| one link | 10 Gbit/s | 9.96 with fp32 rows; 6.4 to 6.6 with fp16 | has no coding | **missed** with fp16 |
| growth to 100 million rows | 1.5 | 1.17, 1.31 | not run | met |
| origin memory; in a cut | 1.6; a limit | 1.55 at 2 GB, 1.75 at 512 MB; 0.67 of the limit | 3.16 | met at 2 GB |
| host memory | 1.15 | 1.154 at 1 GB. Before rows had a checksum, 1.12 at 10 GB, 1.14 at 1 GB, 1.33 at 128 MB | 1.21 at 1 GB | **missed** at 1 GB, narrowly |
| [lookups](runs-of-a-host.md) over Redis's | 2 | 2.3 to 2.5; with TLS 1.8 to 1.9, but 2.2 to 2.8 on one busy core and 1.3 on two with slack | 1.6 to 1.8 | **missed** with TLS |
| [relays' CPU](../docs/results.md) for each row and further host | | 0.3 to 0.5 µs | not run; 3.3 when both relays fed each host | |
| p99 beside chores | 1.5 | 1.25 to 1.55; on noisy machines up to 3.2 | 1.35 to 21 | **missed** |
| p99.9 when a host stalls | 50 ms | 21 | 101 to 108 | met |

[cost.md](../docs/results.md) and [serving.md](runs-of-a-host.md) have the runs, and disk writes. [sizing.md](../docs/sizing.md) works out 3 TB from them.
