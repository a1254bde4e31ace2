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
The slabs of bases still keep their high-water mark, which `base_memory` bounds.

## A limit for a cut

`base_memory` limits only bases. A waiting row also takes about 55 bytes for each region, and 36 more on its leader. That is bounded by the number of rows,
not by a setting. We considered dropping a cut region's backlog at a limit, and did not build it: the comparison after the cut would rebuild the
same entries, without bases, and so need the memory anyway and take longer.
