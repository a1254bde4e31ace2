# Loads, and the origin's memory

**Problem.** [A full node's groups refused only new ids](an-origin-at-its-limits.md). So an import [stopped halfway](bugs/1957-import-stops-halfway-for-memory.md), and the writes that were exempt [got the node killed](bugs/1880-full-origin-takes-exempt-writes.md).

## Two levels

A node now tells the other members two numbers: what it can take before it is *full*, and what it can take *at most*. The second is its working memory and a quarter of its margin more. Under a limit of 300 MB, an empty node had 179 and 227 MB.

- **Full** refuses trainers' new ids, as before. It does not stop an import that holds a reservation.
- **At most** has one rule for every write: if it would add to the memory, it waits. The leader looks the rows up, and answers `RESOURCE_EXHAUSTED`, which every client retries. Real deletes, drops, expiry and new values of old rows add nothing, so the ways out stay open. Nor does the repeat of a request that has been applied.

The rule decides only when an entry joins the log. So no entry, folder or protocol number has changed.

| option | verdict |
|---|---|
| Pass over deletes of absent ids | Not built. A salvage could bring those rows back. |
| Refuse such writes for good | Not built. A node that is short for a second would end a trainer. |
| Hold them back as soon as a node is full | Not built. A trainer at a full origin ordinarily deletes ids that were refused, and a restore adds a few rows before it deletes many. |
| Exempt an import, once it has been found to fit | Not built alone. A wrong estimate would kill the node. |
| **An estimate before the first row, and the second level behind it** | Chosen. |

## The estimate

An import counts the ids that the origin lacks, at their width and 32 bytes each. It adds half of that, but no more than the gap between the levels, for rows on their way.
A checkpoint must fit below *full*. An export may go on to *at most*, and may count on the rows that it deletes first, since it may be the way out of a full origin. A rollback goes through its history once more, and finds the highest point of its growth. It does so only if all its rows would not fit as new ones.

Each run had three origin nodes, of which one read a limit that the kernel did not enforce. Peaks are that node's resident memory. Each row is one run, on a machine that was crowded, so no time is given.

| design | limit in MB; bytes a row | outcome |
|---|---|---|
| Only the rows are counted, and the import takes 97% of the room | 120; 1,024 | **A peak of 121 MB.** |
| | 300; 16 | It finished, at a peak of 278 MB. |
| Rows on their way count, and growth is slowed once a node has room for under 16 such requests. The import takes 95% of what is allowed | 120; 1,024 | It finished, at 104 MB. |
| | 300; 1,024 | It finished, at 259 MB. |
| | 300; 16 | It finished twice, at 265 and 281 MB. |
| An export of 120,000 rows replaces 133,000 others on a full node | 300; 1,024 | It deleted first, waited for about 50 s, and finished at 277 MB. |

Two guesses were wrong:

- **That a checkpoint could count on its deletes too.** Their memory comes back at the next look for sparse tables, which is a tenth of the target later, and that of narrow rows only after two bounds. The model would lack rows meanwhile.
- **That a shortage ends by itself.** What was in flight at the last collection counts as alive until the next, and a node whose writes wait makes little garbage. That was 14 MB on the smallest node. So a node that has taken half of its working memory collects, in at most a fiftieth of its time.

## Cost

- Every import now lists the origin's ids once more, as it did under a capacity. That was not timed.
- A publish reads one more number. While its group is full, the leader looks up its deletes and layers.
- Under a limit of 120 MB, a checkpoint may take only two thirds of the room. The part that is kept back is at most about 2% of the limit and 265 MB.
- A writer's later requests to a group wait behind one that is held, its real deletes too. Another writer's do not.

## What is left

- An import or a rollback waits halfway if its memory goes: to another program, to a lower limit, or to other writers' layers and tombstones. A rollback reserves nothing against other releases' trainers. An import gives up after an hour. `TestAnImportThatLosesItsMemoryLeavesOneModel` is expected to fail.
- A salvage, and a rollback's dense layers, are not counted beforehand. They only wait, and the salvage fails after two minutes.
- Rows that were deleted a moment ago, and feeds' bases, counted as taken until [bug 2155](bugs/2155-a-load-is-refused-for-memory-that-would-come-back.md) was fixed.
- Origin nodes that share a machine with no limits each count all its free memory.

## Tests that changed

`TestDeletesOfAbsentIDsTakeNoOriginNodePastItsMemoryLimit` was expected to fail, and now passes with the same limit. It ends when a batch has waited for memory, where it ended at any error, and it then deletes real rows. `TestAReservationTakesOthersRoomUntilItEnds` only follows a new argument, and the test of a first import now names its writer.
