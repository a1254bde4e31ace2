# Deadlines, and the order of a recovery

Measured as in [priority-index.md](priority-index.md); the losing options are in commit 4105d24.

## How much of the link the oldest rows get

**Problem.** Sending a row only at its deadline fails when many were born together. Sending early wastes
bytes on rows that nobody reads. The queue knows its *need*: the lowest steady rate that would meet every
deadline, as a share of the link. Mean staleness / worst row, in seconds:

| the oldest rows get | reference | 0.8 of the budget | a fifth of the rows rewritten at once |
|---|---|---|---|
| their need, once it is over a half | 21.6 / 582 | 50.4 / 471 | 36.4 / 582 |
| from nothing at a need of 3/4, to all at 1 | 21.6 / 582 | 48.4 / 582 | 40.4 / 582 |
| **from nothing at a need of 1/3, to all at 1** | 21.6 / 582 | 48.7 / 559 | 36.3 / 582 |

**A bug on the way.** With need alone, one small row at its deadline needs almost nothing, and so it
waited: the worst row was 601 s. A row at its deadline now goes first whatever the need.

## When the target is out of reach

At 0.6 of the budget no order holds 10 minutes. Giving the whole link to the oldest rows gave a mean of
275 s and a worst row of 704 s. Keeping an eighth for the index gave 144 s and 754 s, so that is what we do,
for as long as the other seven eighths can hold the bound. The cost: a link that could only just
regain the target stays a little above it.

## Past the bound

Nobody reads such a region, so only the time until it is ready counts. Minutes until no row is over
the bound, with 40,000 rows; in brackets, how often it fell out again:

| | 30 min cut | empty | cut, raw rows | empty, raw rows | empty, no skew |
|---|---|---|---|---|---|
| oldest first | 15.0 | 53.1 | 91.8 | 108.0 | 61.9 |
| coldest first, by own counts | 15.3 | 50.3 | 44.6 | 81.9 (1) | 68.8 |
| coldest first, by cohort | 15.3 | 50.4 | 44.3 | 66.5 | 66.7 |
| **the same, for each byte** | 15.3 | 50.4 | 44.2 | 66.3 | 63.4 |
| the same, only rows past the bound | 15.2 | 50.1 | 74.2 (4) | 96.8 (3) | 62.6 |
| the same, rows past 0.8 of the bound | 16.1 | 52.0 | over 120 | over 120 | 70.0 |

The order hardly matters when the link has room, and halves the time when it has little. With no skew
there are no cold rows to find, and it costs 2%. Which rows count as overdue matters more than we expected:
with no margin the region flaps, and with too much it never finishes. These runs used 0.97 of the bound.
A host reopens only at 0.96, by a proof that is some seconds old, so the code uses 0.94. With that gate
in the trial (`BenchmarkRecovery`) the reference is ready after 15.4 and 50.5 minutes, and nothing flapped.

In the lab (256 MB, speed 10, direct links, one run each) `storm` was ready after 16.1 minutes and
`cold-region` after 43.1, each with one dropout. The second beats the trial because first copies are compressed too.
At 0.6 of the budget, `direct` gave a mean of 153 s and a worst row of 765 s.
