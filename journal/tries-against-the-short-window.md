# Tries against the short window, the credit and held answers

A model that had not written them tested [the remedies for overload](overload-and-the-price-of-a-row.md), and [the closing of stalled connections](bugs/1770-connection-stays-open-and-mute.md). It had six cores for 25 minutes.
Most runs had three origin nodes on one core, and 300 Go trainers with six batches each in flight, for 30 to 35 s. Two such clusters ran side by side.

## Found

- [An overloaded origin took no dense layer](bugs/1810-layer-starves-behind-a-crowd.md). That is fixed.
- [One model's crowd delays another's trainer for longer than it did](bugs/1811-crowd-delays-another-model.md). That is open.

## What held

- **A lone trainer** is no slower. One row took 0.34 to 0.37 ms in Go, against 0.35 on `bbf1eae2`, and 1.0 to 1.1 ms in Python, against 1.3. A thousand rows took 2.6 to 2.8 ms against 2.6, and 4.1 to 5.5 against 5.5. These are medians.
- **Audits run under overload.** With one due every 10 s, a relay finished 192 to 240 audits of partitions in a run, against 230 and 240.
- **Refusals for room beside tickets.** 24 trainers shared 60,000 rows of one group. Its followers' disks stalled twice for 13 s, and the second stall ended with the leader's death. The first leader gave 571 refusals for room, and 1,414 as overtaken or expired.
  In two runs, none of 717,600 rows that were read had been replaced by an acknowledged batch, or had gone backward. No batch without a deadline failed. The checker caught all the 1,000 old rows that were planted in each.
- **`slow-origin`** passed on `70dc1d70`, with a p99 of 50 ms, and on `bbf1eae2`, with 60 ms.

## `origin-overload`

It **failed** on `70dc1d70` with the fix of 1810 (seed 181002), since its search found no upper rate. An early trial of 40,834 rows a second failed for an unknown reason, and the search then crept up to 47,771 with no other failure.
So the burst was milder than it should be. All other limits were met: it served 2.17 times that rate, delivered within 0.96 s, and recovered in 8 s. It was not played again.
`bbf1eae2` failed with that seed too, at the same trial, and also took 49 s to recover. Light tests shared its cores for the first two minutes. The search should be able to get past one failed trial.

## The tests that changed

| what | verdict |
|---|---|
| `TestAnAuditBesideSharedBlocksRepairsNothing` | As strict. It also fails if an audit gives way for ever |
| `TestAnAuditWaitsForTheSharedBlocksAndDoesNotEndThem` | It passed though the audit's start was never noted, since its clock was under a target. It now fails then |
| `TestAnOriginThatHoldsBackItsTrainersGetsNoFinerGrid` | As strict. It fails with its ported mutant |
| The two in `origin/overload_test.go`, and the mutant `intake-takes-all-it-is-offered` | As strict, by reading |

`TestNodesThatShareCoresComeToEqualRates` fails without the 4 MB on top. `TestAShortWindowGrowsBack` fails if the window never shortens, and if it never grows.

## Leads

- A client read nothing for 36 s while it was owed 60 MB of rows. It was then answered, on `bbf1eae2` too, so that did not reach the fix of 1770.
- Beside the crowd, a trainer of the same model that submits ten rows every 50 ms falls 30 s behind, and with a deadline of 2 s nearly all its batches fail. That is so on `bbf1eae2` too.
- One wait in the line takes as long as all streams need for 128 KiB. On a weak enough origin that is over a request's 10 s.
- Not tried: held answers beside a stuck group while the cores are full, a short window with slow disks, and `auto`'s coarser grid.
