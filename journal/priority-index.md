# Which row goes next

**Problem.** One link cannot carry every change, and oldest-first spends it evenly on rows that are
read a million times and rows that are never read. Freshet is told no rates, may not sort its backlog,
and has a few bytes for each row.

**How it was measured.** `BenchmarkFreshness` in `internal/feeding/priority` drives the real queue on a fake
clock: one partition of 85,000 rows, 94.5% of the budget as payload, a fitted cost for each delta,
minutes 30 to 60 after a loaded start, one seed. Figures are mean staleness in seconds / served error
in parts per million. The losing options are all in commit 4105d24, behind `TRIAL_` environment variables.

## The index

| | reference | no skew | reads unrelated to writes | hot rows move | creeping rows |
|---|---|---|---|---|---|
| top-k, as QuickUpdate | 2,203 / 2,863 | 1,520 / 2,529 | 932 / 1,914 | 1,424 / 2,376 | 612 / 235,591 |
| oldest first | 49.2 / 146 | 59.5 / 589 | 7.8 / 223 | 50.3 / 173 | 5.3 / 8,899 |
| age index alone | 18.6 / 138 | 48.8 / 529 | 0.9 / 16 | 21.7 / 166 | 3.5 / 3,610 |
| geometric mean of age and drift | 23.0 / 70 | 53.3 / 368 | 1.1 / 4.7 | 26.2 / 82 | 38.9 / 1,019 |
| age + 0.42 drift | 21.6 / 67 | 56.7 / 320 | 1.0 / 5.0 | 25.2 / 78 | 3.7 / 2,317 |
| age + 2 drift | 26.5 / 53 | 66.9 / 274 | 1.1 / 4.2 | 30.6 / 62 | 4.4 / 1,584 |

The geometric mean was the first plan, since it needs no scale. It lost on both measures on the reference,
and badly where steps differ widely: a product lets a tiny drift cancel any age, so creeping rows
were seven times staler than under oldest-first. A sum is the index of the problem as posed (least
staleness for a given error), but needs a rate of exchange.

The sums above counted drift as the time in which an often-read row drifts so far. That overrates it when
reads go to cold rows: with no skew, the whole system was staler than under oldest-first (60 s against 55).
So the rate is now the staleness that readers have lately seen over the error that they have seen, times a
weight. That minimises log staleness + weight × log error, whatever the workload's units.

| weight | reference | no skew | reads unrelated to writes | hot rows move |
|---|---|---|---|---|
| 0.5 | 20.5 / 74 | 49.8 / 412 | 0.9 / 5.1 | 23.2 / 89 |
| 0.6 | 20.9 / 70 | 50.4 / 395 | 1.0 / 4.9 | 23.7 / 84 |
| **0.7** | 21.5 / 67 | 51.3 / 382 | 1.0 / 4.7 | 24.4 / 80 |

0.7 keeps error safely under half of oldest-first's on the reference. It costs 3 s against the age index
alone. The tables below were measured with the earlier rate.

## The rates

| | reference | reads unrelated | hot rows move | a tenth of the reads |
|---|---|---|---|---|
| write counts stand in for reads | 27.6 / 84 | 12.9 / 79 | 31.9 / 90 | 27.9 / 85 |
| each row's own counts | 22.1 / 79 | 1.0 / 5.4 | 28.9 / 96 | 23.8 / 74 |
| the same, drift weight 0.8 | 23.7 / 70 | 1.1 / 4.9 | 30.9 / 86 | 25.2 / 66 |
| cohorts by counts | 21.5 / 69 | 1.0 / 5.3 | 25.2 / 82 | 23.4 / 75 |
| **cohorts by counts and step** | **21.6 / 67** | 1.0 / 5.0 | 25.2 / 78 | 23.6 / 73 |
| true rates, for comparison | 21.3 / 60 | 1.1 / 11 | 21.7 / 62 | 21.4 / 60 |

A cold row has been written and read 0 to 3 times, so its counts are mostly noise. Watching what happens
next to waiting rows with the same counts gives about a tenth less staleness at the same error, and
assumes no prior. Without the rule that drops a row's past when a report far exceeds it, moving hot rows
gave 26.5 / 81.

A cold row's counts reach back 5 targets. In hours 4 to 6, reaching back 3, 5 and 12 targets
gave 22.8 / 70, 22.7 / 68 and 22.7 / 67 on the reference, but 26.1, 27.8 and 32.7 s when hot rows move.
Cohorts are shared by a partition's tables; one set for each table was not tried.

## The price

The price is steered by lag over wait. The first version corrected it over a minute or so, which is
best on a steady stream, and far too slow for anything else:

| time to correct | reference | raw rows, 1.25 of the budget | link share swings by half | after a takeover |
|---|---|---|---|---|
| 60 s | 21.6 | 155 | 41.8 | 26.5 |
| **7.5 s** | 21.6 | 99 | 22.0 | 24.1 |
| 7.5 s, each row's lag over its own wait | 21.7 | 99 | 22.0 | 23.7 |

**Wrong guesses.** We expected large frames to hurt hot rows: serving a partition once in 7 s
cost 0.1 s. Allowing for a delta's growth while it waits gained 0.1 s, and was dropped.

## In the whole system

With real feeds and real coding on the fake clock, two seeds first gave 21.7 and 23.2 s, and less of a gain
over oldest-first than the trial. A report names a row by a prefix of its key, one prefix in 32 to 64 is shared, and
the reads went to the first row that matched. So some hot rows seemed unread. Crediting every match gave 21.0
and 20.9 s. Reports take 7% of the link's reverse direction; thinning them to 2.7% cost 1.7 s.

`freshet-lab run direct --size 256MB`, speed 10, each run on an 8-core virtual machine of its own:

| seed | mean | p99 | worst | error | oldest-first: mean | error |
|---|---|---|---|---|---|---|
| 1 | 22.3 | 235 | 586 | 69.6 | 47.9 | 151 |
| 2 | 22.3 | 233 | 586 | 68.7 | 47.8 | 149 |
| 3 | 22.1 | 233 | 585 | 68.6 | 48.9 | 153 |

Sizing a connection's turns to balance headers against time on the wire gave 22.23 s against 22.28, and was not kept.
