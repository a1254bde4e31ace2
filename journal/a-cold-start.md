# Hot rows starved at a cold start

**Problem.** [The recommender](an-online-recommender.md) did badly for its first 18 s. In a probe (an empty cluster, 300 kbit/s,
a target of 60 s, 30,000 skewed ids), some of the 100 hottest rows took 18 to 24 s to arrive at all. Oldest-first had them all by 9 s.

**Cause.** The first price is guessed from rows that have hardly waited, and leaves out a new row's head start, so it is far too low.
Until it has risen, nearly every row is overdue, and overdue rows leave in the order in which they were filed. But each write or reported
read filed a row again, at the present tick, which is behind them all. So the hotter a row, the less it could reach the front.
The same happened whenever the price lags.

**Options,** one run each. The example's figure is log loss above the live model's in its first 18 s, where oldest-first has 0.019 to 0.021
and snapshots 0.045. The workloads are `BenchmarkFreshness`'s: mean staleness in seconds / served error in parts per million.

| | hottest 100 there at 3, 6, 9 s | the example | reference | creeping rows |
|---|---|---|---|---|
| oldest first | 94, 99, 100 | | | 39.4 / 47,612 |
| before | 81, 85, 94 | 0.033 | 21.5 / 67 | 25.9 / 4,508 |
| **a row that is filed again may go among the overdue** | 97, 100, 100 | 0.025 | 21.5 / 67 | 29.3 / 3,561 |
| an overdue row keeps exactly its place | | 0.023 | 21.5 / 67 | 28.5 / 3,775 |
| only its age, not its drift, may put it among the overdue | | 0.027 | 21.5 / 67 | 27.7 / 4,025 |
| only new rows may go among the overdue | 97, 99, 100 | 0.028 | | |

The chosen change needs no more bytes for a row. Over the example's whole run it gave 0.0142
against 0.0160. No other workload's staleness rose by more than 0.6%, nor its error by more than 1.7%. But on five seeds creeping rows were 9 to 14% staler,
for 14 to 27% less error. By the scheduler's own rate of exchange that is a small gain. We do not know why
the balance moves, and have not run the change in the lab. The last option leaves rows that the region holds to starve as before.

**It also overrode weights.** Two sets of 500 rows were rewritten in turn, far beyond 100 kbit/s, as in `TestAFullLinkFavoursWhatIsSaidToMatter`.
These are the versions that arrived, of the set that is published first and of the other:

| | alike | the second has 100 times the weight | the second has 1,000 times the importance | the first has that importance |
|---|---|---|---|---|
| before | 1,472 / 29 | 1,456 / 52 | 1,517 / 29 | 1,580 / 0 |
| after | 762 / 771 | 0 / 1,549 | 573 / 992 | 864 / 714 |

That is worse than the loss on creeping rows, and decided it. The test had passed only because its favoured set came first; now it comes second.

**Importance then counted for little,** and by design. If one of two equal sets has all the drift, the least log staleness + w × log error
sends it 1 + w times as often, however large the drift: 1.7 times at w = 0.7. A trainer that gives importance means more than that, so for importance
w is now 2. The test's counts went from 591 / 919 to 458 / 1,052. We tried no other value. Such a table will be staler on average; we did not measure by how much.

**Wrong guess.** A relay does drop the lookups of rows that it lacks, and we suspected that first. Passing them on did not bring the hottest rows
sooner (89, 92, 92), and together with the first change it made the example worse (0.035). Taking a new row's writes for its reads did not help either (86, 91, 92).

**Not tried:** a first price that counts the head start.
