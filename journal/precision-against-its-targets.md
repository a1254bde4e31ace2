# Precision against its targets

[The figures](runs-of-the-lab.md#with-precision-auto) come from several commits, because an hour-long run had to begin while the fixes for accidents were still landing.
Neither the coder nor the controller changed after 81f4bcb. Each machine had 8 cores and one to four runs.

| commit | runs |
|---|---|
| d4dec20, an earlier controller | exact, bf16 and int8 on the whole budget. Also `auto`, seed 1: 0.053 s and 3.4e-6 |
| 81f4bcb | `auto`, seeds 1 and 2; `budget-drop`; half the budget at 512 MB, and with int8; `ekko`, `trending`; the `starvation` scenario |
| 0f16057 | the other workloads; `tangle`, `storm`, `chaos` |
| a12d2f2 | `chaos`, seed 2 |
| a20ed2e | `auto`, seed 3, and half the budget at 256 MB, both with 12 minutes of warm-up and 15 measured; exact and bf16 on half the budget, at speed 10; `chaos`, seed 3 |

## What failed, or did not count

- **`chaos` with `auto` crashed an origin node** at 81f4bcb. Streams of `WatchLeaders` shared one map, and each deleted from it while the node replayed its grids.
  The race detector had found the same a few minutes earlier. The same seed passed once that was fixed.
- The `starvation` workload with `auto` was void once: two runs of four regions shared 8 cores, and the trainer fell 2 s behind. The pairs were then run with two regions.
- The machine that had half the budget at 256 MB, for `auto` and bf16, was lost before its hour ended. That is why those two runs are shorter, or faster.
- Half the budget at 128 MB was stopped early, at 54 to 59e-6, with the earlier controller. The link is then 213 kbit/s, and a block holds five rows.

## What we had guessed wrong

- **That a coarse grid would win on staleness too.** int8 is twice as fresh as `auto` on the whole budget, 0.026 s against 0.056, since it fills 64% of the link and `auto` over 90%.
  `auto` spends that room on precision: its `weighted_error` is a third of int8's.
- **That the worst row would follow the mean.** On half the budget the mean is under a second, and cold rows still wait for their deadline. The model prefers that to a coarser grid.

## Left as it is

A budget that is lowered for a minute coarsens the grid within seconds. In `chaos`, which does that at random, the step reached its limit twice in one run.
Rows published in those minutes stay coarse until they are trained again. Waiting longer would instead age the cold rows, and we did not measure which costs more.
