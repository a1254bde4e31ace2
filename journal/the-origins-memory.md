# What the origin holds beside its rows

**The problem.** An origin node may take 1.6 times the bytes of its rows. With a model of 512 MB it took 3.16 at the baseline, and 2.23 just before this work.

A heap profile of that second run had 251 MB live, and Go let as much garbage gather again:

| | before | after | what changed |
|---|---|---|---|
| Raft entries | 142 MB | under 5 | They are dropped once applied and sent to every member that keeps up. Others read from the log. |
| backlogs | 34 | 10 | Pages and a flat map, in place of a slice and a Go map. |
| priority queues | 26 | 6 | Followers keep none. |
| garbage allowed | all that is live | 32 MB, or a tenth of it | `headroom`, which hosts already had. |

The "after" profile may have caught a shorter backlog, so trust the total: 1.68 in two runs, and 1.87 in one on a saturated machine.
We expected the backlog's map to be the culprit. Most of the excess was the cache of entries, doubled by the collector.

## What a first load leaves behind

A backlog used to give memory back only when it was empty, which on a full link is never. A first load would have left an entry for every row and
region for good. Now a row takes the lowest free ticket. Every row leaves within the target, so the high tickets drain and their pages are freed.
Bases are numbered the same way, and the ends of their slabs go back to the kernel.

At 512 MB a fifth of the total is fixed. At 2 GB, one run gave 1.55.

## One limit for a cut

At first only bases had a limit, and a cut of all four regions took a node to 2.19 times its rows. Two ways to limit the entries were weighed:

- **Drop the record, and compare again.** Not built. The comparison after the cut finds the same rows, and needs the same memory to hold them.
- **A bit for each row** (chosen). It also bounds a first load, and a comparison reads it like any other belief.

In `BenchmarkCut` the largest node grew by 0.60 and, later, 0.67 of the limit. But holding the limit was the easy part. `storm` in the lab, at 64 MB with a limit
of half the rows, which steady state fits in, took three designs. No run broke a promise.

| | the other regions | the cut region, 40 minutes after |
|---|---|---|
| A feed may grow to its part of what is free (5e22b03) | **dropped out**, again and again | not ready |
| Also, a cut feed's overdue bases give way, and a feed that keeps up may use all (5bfb874) | stayed ready | not ready; its backlog stuck at 81,000 rows |
| Also, a floor for each 256 slots, and bases stay while there is a session (1f0d2ab) | stayed ready | not ready; 71,000 and falling |

The first design is how switches share a buffer, and we expected it to be enough. But packets are not shared. A cut feed that takes no more rows still grows,
because it is left alone with bases that it used to share. Free memory went to nothing, every region went raw, and raw rows cannot hold the bound.

The second swept the bits in order of slot, with one floor ahead of the sweep and one behind it. That makes the frontier up to two sweeps old, where the rows are only one.

**The default** was first the size of the rows. There `storm` was ready after 23 minutes, against 16.0 at 256 MB before there was a limit. It is now twice the rows, and took 16.6.
Below 4 GiB of rows the default is 8 GiB, which the lab never reaches; these runs used builds without that floor.

Not limited: the list of rows in which a receiver is ahead of its sender. It is charged, so it crowds out the rest, and it empties as the sender catches up.
