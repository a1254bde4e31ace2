# A margin for a cut

**The problem.** Cold rows waited for 97% of the target, so on a full link a region's frontier was always nearly 10 minutes old. Its hosts refused 4 to 6 minutes into a cut.
The lab's `cut8` asks for 8. But a fixed earlier deadline would take the whole of a thin link from the hot rows.

**How it was measured.** `BenchmarkMargin` and `BenchmarkFreshness` in `internal/feeding/priority`, as in [priority-index.md](priority-index.md): one partition of 85,000 rows, one seed.

## The options

- **A shorter deadline,** with today's rules for missing it. Not built. Those rules give the oldest rows seven eighths of the link as soon as the deadline is out of reach.
- **A cap on the share that early rows get.** Not built. That share is not the cost: most of those rows would have been sent a few minutes later anyway.
- **Add up what early rows lose** (chosen). A row that leaves at age *a*, where its index would have reached the price at *b*, is sent (*b* − *a*) / (*b* + gap) more often than it need be.
  Those bytes are worth the price, less the index that the row has meanwhile. The margin shrinks while that sum is over a set part of the staleness, and otherwise grows.

The margin is no part of `priority.Demand`, so dense layers and imports do not give way to it. It gives way to them, since they raise the price.

## What it costs

The whole margin is a worst row of 291 s.

| workload | mean s, without | with | error ppm, without | with | worst s, without | with |
|---|---|---|---|---|---|---|
| reference | 21.7 | 22 | 66.3 | 71.53 | 582 | 292 |
| budget-0.6 | 132 | 131 | 388.6 | 388.6 | 774 | 774 |
| budget-0.8 | 48.4 | 49 | 152.2 | 161.3 | 562 | 491 |
| budget-1.4 | 3.77 | 3.77 | 13.25 | 13.28 | 582 | 291 |
| budget-2 | 0.0925 | 0.0925 | 1.023 | 1.023 | 178 | 178 |
| raw-1.25 | 95.5 | 95.2 | 289.6 | 288.8 | 570 | 571 |
| raw-2 | 21.1 | 21 | 54.23 | 56.94 | 582 | 291 |
| no-skew | 51.4 | 51.2 | 378.4 | 379.4 | 522 | 522 |
| skew-0.7 | 36.7 | 36.4 | 174.3 | 191.1 | 504 | 400 |
| skew-1.4 | 8.84 | 8.91 | 20.72 | 21.43 | 582 | 292 |
| ekko | 17 | 17.6 | 35.26 | 37.75 | 582 | 431 |
| quickupdate | 82.5 | 82.8 | 337.1 | 343.3 | 520 | 507 |
| unrelated | 0.983 | 0.998 | 4.701 | 5.201 | 582 | 298 |
| trends | 24.7 | 23.8 | 79.39 | 84.32 | 582 | 292 |
| unrelated-trends | 1.72 | 1.72 | 8.641 | 9.352 | 582 | 291 |
| creeping | 28.2 | 28.2 | 4002 | 4357 | 582 | 292 |
| few-reads | 23.8 | 23.6 | 71.69 | 76.14 | 582 | 292 |
| burst | 33.9 | 35.3 | 126.2 | 134 | 582 | 538 |
| uneven-share | 21.8 | 22.3 | 68.02 | 75.08 | 582 | 316 |
| large-frames | 21.5 | 21.8 | 68.79 | 78.31 | 589 | 298 |
| takeover | 22.6 | 22.8 | 72.08 | 76.32 | 582 | 292 |

## Wrong guesses

**That the bound less the cut was enough.** Rows first left at 366 s, which is the last call (846 s) less 8 minutes. In the lab, at 24 MB, the worst row was 384 to 406 s old before the cut and 889 s after it,
and 40,286 lookups were refused. That run was void for lack of cores, but the cause was plain: after a cut nothing leaves until connections are back and sessions have compared. A twelfth of the bound is now set aside for that.
`cut8 --size 32MB --speed 15 --regions 1` then passed: the worst row was 308 s old before the cut and 846 s after it, and no lookup was refused.

**That the estimate of the loss would hold by itself.** On `ekko`, whose link is thin, a margin that moves fast sends a wave of cold rows each time that it grows, and hot rows wait behind the wave. Without a margin its mean is 17.0 s.

| affordable loss | sums kept at each update | step down, s | `ekko`: mean s |
|---|---|---|---|
| 8% | 0.75 | 7.5 | 17.9 to 19.6, over four builds |
| 6% | 0.85 | 7.5 | 18.3 to 18.6, and the reference began to give up its margin |
| **8%** | 0.85 | 3.5 | 17.7 |

## From 8% to 12%

[A trace of `cut8`](bugs/refusals-after-a-cut-of-8-minutes.md) showed that the lab's partitions were giving up their margin before the cut: the worst row waited 322 to 356 s, and not 291.
At 32 MB, rows get about 0.93 of the link that the trial gives them, and the cost of the margin is steep just there. Each partition also decides alone, and the stalest decides for its shard.

These are trials of 24 partitions of 5,400 rows, served every 5 s, and of `ekko` on eight seeds. Each rise is against no margin.

| affordable loss | worst row in s, median and greatest: at the reference budget | at 0.92 | rise at 0.92: mean; error | rise of `ekko`'s mean |
|---|---|---|---|---|
| 8% | 332, 358 | 401, 425 | 3.6%; 12% | 3.3 to 5.6% |
| **12%** | 311, 333 | 372, 402 | 4.6%; 16% | 4.7 to 9.4% |
| 14% | | | | 6.1 to 12.7% |
| 16% | | | | 8.2 to 11.4% |

No mean may rise by over a tenth, so it is 12%. In `BenchmarkMargin` the greatest rises are then 7.1% on `ekko` and 5.2% on `burst`. Against 8%, no mean is over 3.1% higher, and no error over 4.2%.
A link that could already afford the whole margin is not affected: the reference has the same figures at 8% and at 16%.
A link at 0.92 still keeps too little for 8 minutes once it has settled, and status says so.

Setting aside a tenth of the bound for the resumption, in place of a twelfth, was tried too. It adds 1.5% to the reference's error, and gains nothing where the margin is short for its cost, so it was not kept.
