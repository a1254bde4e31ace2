# A host rests between its chores

Rows that come over a budgeted link, or are forwarded from one, are [no longer paced](lookups-on-a-relay.md). Nor is [a catch-up on a loaded node](catching-up-under-load.md).

**The problem.** A host's p99 should stay within 1.5 times a quiet host's while it applies rows, catches up or writes a checkpoint.
A quiet p99 is about half a millisecond. The baseline's was 10 to 27 ms while catching up, and 3 to 41 ms in a checkpoint.
Even its quiet p99 was 6 to 12 ms in some rounds.

All figures are from `freshet-lab serve`, with 2,000 lookups a second on a host with two cores.

## First, locks

Reading the code found three long holds of a partition's lock. A lookup touches nearly every partition, so it meets each of them.

- Every five seconds a host added up its sampled lookups in a map, and sorted that, under the lock. It now sorts the samples themselves,
  outside the lock, and partitions take turns. No quiet round on an otherwise idle machine has had a p99 over 0.8 ms since.
- One message of a comparison had the host scan up to 16,000 rows. To a host it is now about 500.
- Rows came in blocks of 64 KB, and were saved in runs of 256 KB. They are now 16 and 32 KB.

The smaller messages made `internal/simulation` fail, on a bug that they had only made likelier. When two answers arrived between turns, the
next message asked for ranges out of order. The reply was then refused as malformed, and the session began again, for ever.

## Then, the scheduler

That was not enough, and neither was our next guess: that Go was not watching the network while both its threads were busy. So we let only one
connection work at a time, and had it yield before each frame (9803cf0). The worst lookups then gathered at 6.5 to 7 ms, whatever the chore.
That looked like the kernel: a thread that wakes behind one that never sleeps waits for its time slice. We did not trace it, but
the same program on four cores had no such tail, and neither had one that slept.

| a shard of 256 MB | p99 over quiet: applying | catching up | checkpoint | a catch-up took |
|---|---|---|---|---|
| Yield after each piece | 1.13 | 8.99 | 6.42 | 0.8 s |
| The same, on four cores | 1.77 | 1.42 | 0.91 | 0.8 s |
| Sleep 1 ms after each 300 µs of work | 1.06 | 1.87 | 1.06 | 1.4 s |
| **Sleep 1 ms after each 150 µs** | 1.42 | 1.36 | 1.33 | 2.6 s |

These are two short rounds each, and the quiet p99 itself moved between 0.40 and 0.68 ms. At 1 GB, 300 µs gave 1.31, 1.59 and 1.73.
So we took 150 µs, and cut a checkpoint's writes from 256 to 64 KB. That gave 1.50, 1.55 and 1.25:
better for the checkpoint, and otherwise no different beyond the noise, while a catch-up takes twice as long again.

We did not try a thread of low priority. It would hold locks that lookups need, and on a full machine it would starve.

**What it costs.** While a host answers lookups, its chores get about an eighth of one core at first, however many it has. So that this can never
make it stale, stints grow for as long as the chores do not run out: to half a core in about a minute. ([That was not enough](hosts-that-fell-behind.md).) A host that is not answering is not held back.

**Comparing under the read lock.** A catch-up begins with a comparison, which only reads, so we let it run beside lookups (25657ff).
We could not show a gain, and took it out. The machines that we had by then were too noisy to tell 1.5 from 1.55:

| | quiet p99, ms | applying | catching up | checkpoint |
|---|---|---|---|---|
| the write lock, on a machine of 32 cores | 1.15 | 2.21 | 1.64 | 1.46 |
| the read lock, there | 1.93 | 3.66 | 2.08 | 1.44 |
| the read lock, on one of 8 | 1.00 | 1.44 | 3.17 | 1.65 |

In the last, the three rounds of catching up gave 0.94, 1.70 and 4.11. Four more runs on the large machine ran past their time limit and left no figures.

**Not looked at:** a sweep of tombstones still holds the lock for 8,000 rows, a scan for a page of 1 MB, and a growing table for the making of one huge page.
