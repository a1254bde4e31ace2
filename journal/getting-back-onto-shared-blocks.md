# Getting back onto shared blocks

## The problem

`auto` costs half as much as exact, yet [gave out at a lower rate](runs-of-cost.md). Every run began stale, and one went stale near its end with a third of the cores idle.
The guess had been that backlogs simply cost twice as much. That was one cause of six.

## The causes

They were found with `perf`, in half-second slices of a small cluster, and in profiles of a run of 3 million rows a second on separate machines.

| cause | how it showed | change | its own gain |
|---|---|---|---|
| **A `Pop` filed 1,024 rows again,** once a link had gained room. The price was then too high, so every row seemed to have moved back, and rounding filed it where it had been. The oldest row went instead, which does not steer the price, so this lasted. A link gains room whenever `auto` chooses its first grid | Just after that choice `Pop` was 28% of the origin, and link use fell to 38%. It was 13% on separate machines | A row is filed again only if that takes it clearly further back (524b40c0) | In the worst second of 16 simulated rises of a budget: 219,000 to 955,000 looks, and then 4,900 to 43,000. Steady means are unchanged; `takeover`'s went from 22.6 to 22.95 s |
| **Audits were paced by bytes alone,** and need next to none. All partitions begin at once, and the lab's first comes 60 model minutes after the start: near the end of a full run | 11% of the origin and 7% of a relay on separate machines | A node reads 2 million rows a second for all its audits | Not measured alone. It fits the run that went stale, which was not reproduced |
| **Sharing waited for an empty backlog.** With 6% of the link spare, a second's backlog lasts sixteen | | The backlog [drains beside the blocks](../internal/feeding/feed/draining.go) | In its test, over four fifths of the rows are shared while a burst drains |
| **Any pause over the age limit ended sharing** in all regions at once. So did a block of over two turns, though turns change severalfold with the partitions that wait | Read in the code | A session that was [held up](../internal/feeding/feed/heldup.go) may stay late for eight limits. A block may take 100 ms | Not measured alone |
| **The log's old values were one array,** which shrank at each `Settle` and grew by a quarter at a time | A quarter of a leader's one goroutine for applying, on separate machines | Pooled chunks | Not measured alone |
| **Midpoints were plain Go.** Each row's first rounded write after an exact load has some | 11% of a host here, and 30% on separate machines | Vectors (222c0cdf) | 11% of a host, and then about 3% |

Together, on 32 cores, in turn: `cost --precision auto --size 1GB --speed 66 --real-read-rate 1000 --warm-up '12s real' --measure '14s real'`, which offers 508,000 rows a second.
"Without" is 434e0713 with 09d9d624's `feed`, `backlog`, `sharing` and `coding`, and its rule for filing again.

| | outcome | rows a second | µs a row: origin | relay | host | publish p99, ms | mean, s | shared |
|---|---|---|---|---|---|---|---|---|
| without | not ended after 85 s | | | | | | | |
| 434e0713 | passed | 507,468 | 16.1 | 2.72 | 1.85 | 69 | 0.55 | 99.98% |
| without | void | 448,906 | 26.0 | 2.83 | 2.22 | 3,109 | 67 | 61% |
| 434e0713 | passed | 506,423 | 16.2 | 2.84 | 1.93 | 91 | 1.01 | 99.93% |
| without | void | 375,844 | 30.9 | 3.28 | 2.55 | 3,577 | 98 | 60% |
| 434e0713 | void, at 86% of the cores | 491,390 | 18.4 | 2.99 | 1.95 | 719 | 4.3 | 98% |

The old code never got over its start. The new code did so in 6 real seconds each time.
**The steady cost of a shared row has hardly changed, and its targets are missed.** Coding and logging are under a tenth of the origin there.
A host's time is 40% decoding and 11% applying, and the rest is waking, TLS and protobuf.

A run still begins stale. The controller needs two periods, of at least half a real second each, and rows are exact until then. That is once in a cluster's life, so it was left.

## Rows in two places

While a backlog drains, a change to one of its rows stays out of the log, and every feed records it. Two things would have let a frontier pass a row:

- A batch takes a change to be merged if it replaces a version from the batch's own time. That version may now have gone round the log. So the log is coded before any row leaves a backlog.
- A row can be in an unsent block and, with a later change, in the backlog. If the feed then stops sharing, the earlier floor must win.

`TestRegionsThatLeaveAndJoinWithBacklogsMissNoChange` holds three regions to their frontiers at every step.

## Small clusters, and `quickupdate`

Its mean had risen from 1.41 to 1.76 s, and the new backlog was blamed. But on a fake clock the old and new orders agree within 4%, at five budgets.
`direct --workload quickupdate --precision auto --size 32MB --speed 20 --regions 2 --shards 1 --partitions 6 --warm-up 6m --measure 10m`, one run each:

| | mean, s | `total_error`, 1e-6 | step | shared |
|---|---|---|---|---|
| cb719857 | 1.66 | 74.2 | 0.00270 | |
| 09d9d624's feeds | 2.28 | 68.9 | 0.00256 | 19% |
| draining, and any session may stay late | 2.54 | 76.3 | 0.00269 | 90% |
| only one that was held up may | 2.07 | 76.6 | 0.00275 | 78% |
| and turns of at least 2 KB, in place of 6 | 1.63 | 71.4 | 0.00263 | 40% |

Much of the rise is which grid the controller happens to choose. In the minutes in which the first two runs had the same one, they differ by 12%.
Most of the mean is the wait for a round of turns, which takes 3 model seconds on such a link. So turns now shrink on a slow link with a short backlog, unless they hold several tables.
The last line fixed the least turn at 2 KB. The rule as landed gives that link about the same, and was not run on it.

`direct --size 64MB --speed 20 --regions 1 --shards 1 --partitions 12`, shortened, one pair each, 09d9d624 and then 1ec6d937: `auto` 0.078 and 0.079 s; exact **20.6 and 21.3 s**.
Smaller turns may have caused the second, since they also apply behind a long backlog on so slow a link.

## What failed, or was not built

- **Letting rows gather for 10 ms on a wide link** (f574ed27, removed in a7b77474). Origin, relay and host went from 20.7, 4.8 and 2.7 µs to 19.0, 4.6 and 2.8, and in a second pair from 18.9, 4.1 and 2.3 to 17.1, 3.7 and 2.1.
  But the lab's own time fell by 7% in that pair, and no profile changed its shape. The decoder spent as much on blocks' first rows as before, so blocks had not grown.
- **Coding exact rows once for regions that are behind alike.** Not built. Coding is 6% of an exact origin and choosing 6%, of which three quarters could go at best. Each region would lose its own order.
- **Slower pings on idle connections.** Not built. Among 60 idle processes, a relay spent 16% on its connections, 5% on their counters, 20% on the collector and 28% on waking.
  `Trim` gave back the room of ordinary garbage, with a collection of its own, and no longer does. That gain was not measured.

## Work that it was not tuned on

`cost --precision auto --speed 20 --regions 2 --partitions 6`, for 12 s after 10, one run each on five shared cores. At these rates fixed costs dominate.
"Before" is 09d9d624, so the origin's column includes other changes.

| | rows a second | mean, s: before, after | origin, µs | host, µs |
|---|---|---|---|---|
| 26 tables | 14,800 | 2.43, 2.27 | 106, 79 | 8.8, 6.8 |
| 16 weights | 14,800 | 3.86, 3.46 | 57, 59 | 7.4, 5.3 |
| 1,024 weights | 1,850 | 0.23, 0.13 | 447, 438 | 65, 51 |
| bf16 | 7,400 | 0.56, 0.34 | 107, 98 | 17.3, 13.7 |

The worst was 26 tables, where the search for grids took 29% of the origin. It now skips periods while nothing changes (1ec6d937), which took 103 µs to 79.
With 16 weights the newer run chose a grid that filled the link, and shared nothing. fp32, int8 and a mesh were not run with the new code.

## Tests

- `TestRollingHostsDoesNotDefeatThePriorities` compares hot rows during a roll with the calm before. Futile filing had made that calm 4.8 s, against 1.6 without it, and so hid that a roll doubled it.
  The test is unchanged. A hurry now keeps a sixth of the link for hot rows, in place of an eighth: 2.8 s during the roll, from 3.3.
- `TestNewRelaysCostNoLookupAndTakeNoRowsFromTheLink` gave a restarted host 3 s, in which it found the new relays only by a throw of dice. With other draws that alone took 2.9 s.
  The host is now told of them, must be ready in 1 s, and must stay so.
