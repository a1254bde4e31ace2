# A fair top-k, and rows that code less well

Two things in the README's headline flattered Freshet.

## The peer

Top-k had QuickUpdate's own settings, 5% of the rows every 10 minutes. Our link carries 23% in that time, so the peer used 24% of it, and was 2,161 s stale.

We searched 6 intervals and 10 shares on a fake clock (`BenchmarkTopKRounds`), and then ran the promising ones in the lab: `direct`, raw rows, bound off, 64 MB, two regions, one seed.
*Load* is the rows that a round may release over those that the link carries until the next.

| every | share | load | model: mean s | lab: mean s | worst s | error ×1e-6 | link used |
|---|---|---|---|---|---|---|---|
| 10 min | 5% | 0.22 | 2,168 | 2,163 | 3,599 | 2,848 | 24% |
| 10 min | 27% | 1.2 | 442 | 461 | 1,868 | 811 | 99% |
| 3 min | 10% | 1.5 | 335 | 357 | 1,163 | 775 | 99% |
| 1 min | 3% | 1.3 | | 353 | 2,723 | 734 | 99% |
| 1 min | 3.4% | 1.5 | 319 | 332 | 1,090 | 754 | 99% |
| 15 s | 0.57% | 1 | 986 | 919 | 3,599 | **670** | 99% |
| **15 s** | **1%** | 1.8 | 311 to 320 | 335 | **890** | 769 | 99% |
| 15 s | all | | 315 | 337 | 898 | 776 | 99% |

We chose 1% every 15 s. Its mean is level with the best, and its worst row is the freshest. At 256 MB it gave 326, 334 and 330 s.

**The share that just fills the link is not the best,** though it looks like the natural choice. It has the least error, but rows that move little never make the cut, and the mean is three times as high.
Top-k is freshest when it releases more than the link carries. The released rows then queue in order, and it is little else than oldest-first (342 s).

So Freshet's exact 22 s is 15 times fresher than this peer, and not 97 times.

## The rows

The headline rests on rows that code 1.9 times smaller. For a workload that gives 1.5 we kept the reference and enlarged its steps, since each doubling costs a bit a weight.
The ratio is that of the blocks that crossed, ids and versions included. It was counted in the sender by a temporary patch, at 32 MB, after 25 minutes or more.

| `steps.size` | bytes a row | ratio |
|---|---|---|
| 0.3, the reference | 134 | 1.90 |
| 0.9 | 163 | 1.57 |
| **1.2, `large-steps`** | 171 | 1.50 |
| 1.3 | 172 | 1.49 |

At 256 MB, with exact precision, the mean is 47.6 to 50.5 s, against 22 s. The worst row stays under 600 s, and no host refused.
Rows that are 27% longer double the mean, because it is the backlog that grows. `large-steps` reaches its ratio by size alone: heavy tails could reach it too, and were not tried.
