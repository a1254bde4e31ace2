# Tries against precedence, the broker and full networks

A model that had not written them tested the fixes of bugs [1261](bugs/1261-a-catch-up-starves-a-serving-region.md), [1266](bugs/1266-a-region-refuses-beside-idle-bandwidth.md)
and [1910](bugs/1910-standing-by-relay-falls-behind-on-a-full-network.md) on real processes. "Before" is `c18d1f92`, and "after" is `7467bf4e`.

**It found one regression,** which is open: [a region stays out under a full egress](bugs/1980-a-region-stays-out-under-a-full-egress.md). No budget was broken.

## The broker, by the kernel's counters

Two regions of two or three shards shared an egress, with a link of 2 Mbit/s between them and a round trip of 50 ms. A trainer published one of six layers every 3 s.
Relays and origin nodes were killed, paused and cut off at random: alone, in pairs, from their sibling, and in one direction. Some faults paused the whole origin.

| load | runs | faults | the fullest 10 s between the regions | and of the egress |
|---|---|---|---|---|
| layers of 0.9 MB, on one crowded core | 5 | 108 | 78% | 97% |
| layers of 1.2 MB, and bursts of rows in every shard | 2 | 46 | 98.2% | 96% |

The first five runs left the link so empty that a small overlap of shares would not have shown. These runs checked no answers.
In six, every relay was ready again at the end. In the last, with three shards, one was 47 s old against a bound of 24, 90 s after the faults. Its layers were published faster than the link could carry them, but we did not show that this was the cause.

## The lab

Each commit played the first seven once, side by side, on a separate machine of 32 cores. **The hypervisor took 3% of the time before, and 26% after.** So only the passes after say much.
The storms and `starvation` had one shard, and `storm` and `starvation` two regions. Times are in model seconds.

| scenario | size; speed | before | after |
|---|---|---|---|
| `storm` | 32 MB; 13 | passed: a rise of 4.7%, ready after 1,096 | passed: 3.7%, 1,102 |
| `storm` | 16 MB; 20 | passed: 4.3%, 1,768 | passed: 3.6%, 1,694 |
| `shared-egress-storm` | 32 MB; 15 | passed: 9.8%, 394 | **failed:** 63%, 1,246, and two dropouts |
| `shared-egress-storm --seed 2` | 16 MB; 15 | **failed:** 15%, 414 | **failed:** 101%, 1,012 |
| `starvation` | 16 MB; 56 | passed | **failed,** and void: the trainer fell 2.2 real seconds behind, and six hosts refused before the fault |
| `tangle` | 32 MB; 10 | passed | passed |
| `chaos` | 32 MB; 10 | passed | **no verdict:** our limit of 10 minutes ended it, when all 24 hosts were ready again |
| `shared-egress-storm --seed 2 --measure 66m`, both at once on five cores that were 95% busy | 16 MB; 18 | **failed:** 10.4%, 415 | **failed:** 13.0%, 434 |

No run that ended had a violation, and the fullest window had 99.1% of its budget.

The last row is the fair comparison, and has none of the collapse of the robbed runs. In those, Europe's return left a backlog of 5,000 rows to the end, where 2,800 is usual.
We have not shown that the old code does the same when it is robbed, so that may yet be a regression.

The new code also **failed** a short `chaos --size 16MB --regions 2 --measure 25m`, on idle cores: half of the hosts were not yet ready at its end. That leaves 5 quiet minutes where the scenario has 16, and it was not played before.
They all converged afterwards, and there was no violation in 65 faults.

## A relay that stands by

One relay was cut off from the origin, and so got 50,000 rows a second of 512 weights from its sibling. Its card then carried 80% of the 180 Mbit/s that this took. One run each:

| | before | after |
|---|---|---|
| how far behind, in 40 s | 9.6 s, and growing | 0.4 s at worst |

Each run checked 650,000 rows, and none was wrong. At 30,000 rows a second, which is under the old rule's 14 MB, both recovered: from 3.7 s before, and from 0.6 after.

## The tests that changed

- Those that went from `Weight` and `Ask(int)` to claims assert what they did. The helpers that were split out of `pool_test.go` and `queue_test.go` do the same work.
- `TestAGroupsPartFollowsItsPartitions`, `TestOnlyServingReceiversPressAConnection` and the new check in `TestPartitionsShareAConnectionEvenlyUnlessOneIsLate` each failed with their part of the fix taken out.
- The two mutants that were replanted, `origin-divides-by-too-few` and `origin-spends-whole-budget`, are both caught.

## Leads

- `starvation`, `chaos` and `shared-egress-storm` on the new code, on a machine that is not robbed. And `tangle` without its excuse for Asia.
- Re-entry with three regions or several models, or with a fault during it. We did not try the fix of bug 1265 either.
- The broker while a region's relays are being changed, and with a long round trip.
- A standing-by relay that is short of both network and CPU, whose connection might change its form every few seconds.
