# A delete frees memory, even on a full node

A tombstone kept its row's whole slot for two bounds, and a node that had stopped for memory heard of no deletes. So deleting rows, which is the first thing that an operator tries, made matters worse ([bug 1284](bugs/1284-tombstone-takes-a-rows-memory.md)).

## The narrow slab

[The entry on rounds](rounds-in-place-of-backlogs.md#where-tombstones-will-be-kept) had settled that tombstones stay in the one index, and move to a second slab. It guessed that nothing outside package `store` would change. That was wrong in two ways.

**Feeds index their state by slot.** The backlog's index, its overflow and the planner's meters are arrays. With the slab in a slot's lowest bit they would all have doubled. So it is the highest bit, and each has an array for each slab. A table now holds 2^30 rows in one partition, where it held 2^31.

**Feeds name rows by slot,** in backlogs, in the shared log and in surveys. So it matters when a row changes its slab.

| option | verdict |
|---|---|
| Move a row as it is deleted or revived | Not built. Every such write would have to end the sharing of all regions, and a survey under way could miss the row. |
| Keep slots, and look up each one's record | Not built. Every lookup would miss the cache once more. |
| Move rows only in compaction | Chosen. That already waits for its moment, and takes the feeds' entries along. |

A delete of an absent id is narrow at once, and so is a tombstone from an image or a fill. A deleted row keeps its wide slot until an eighth of the slab is waste, or a 128th within 10% of the memory limit.
A revived tombstone keeps its narrow slot, with its value in a map, until a 64th of the rows are like that. The values have since [left the heap](bugs/2043-a-host-that-was-down-dies-at-each-start.md). No file format has changed.

The capacity still counts only values, so that a delete gives room for a new id at once. Tombstones count in the memory at which a node stops.

## Deletes for a full copy

| option | verdict |
|---|---|
| The full copy discards the rows that it has no room for | Not built. Later blocks need them as bases, and each new session would send them across the link again. |
| The sender holds back the rows that are new | Not built. It suits a backlog, but a relay keeps none for a host. |
| A session for deletes alone | Chosen. It moves no frontier, and inherits every check of histories and seals. |

The sender goes through its index for tombstones, and compares only if it has dropped some that the receiver may lack. The receiver leaves out those that would free nothing.

The first plan sent only the tombstones up to the sender's frontier. But two full relays each import half of the partitions, and neither frontier moves, so each would have had only half of the deletes. So a full relay passes on the deletes above its frontier too.

Two relays and two hosts ran under limits of 260 to 360 MB that the kernel enforced, and were offered 340 MB of rows. Once all were full, a relay was killed and a host restarted. Then 240,000 rows were deleted.
All four were ready 3.1 s later. Every id was looked up and was right, an audit mended nothing, and the kernel killed nobody. In a second run the relays were cut off until the origin had dropped the tombstones, and all were ready 4.1 s after the cut.

Folders that `c18d1f92` had written, with 16,000 tombstones and 4,000 revived rows, were opened by every role. No lookup was wrong, and an audit mended nothing.

## What it costs a row

A live row takes the same memory as before, 285.6 bytes for a value of 256. Each use of a slot has one more branch.

The times are nanoseconds a row, from `c18d1f92` and this change in turns. The machine's load was over 100 on 32 cores, and up to 28 s of its cores' time were stolen during one run. So they rule out only a large cost, and should be taken again on a quiet machine.

| benchmark | before | after |
|---|---|---|
| `BenchmarkLookup`, 10,000 rows, prefetched | 154, 159, 126 | 213, 157, 192 |
| `BenchmarkLookup`, 4 million rows, prefetched | 235, 265, 167 | 265, 197, 224 |
| `BenchmarkFill/random` | 571, 533, 461 | 515, 569, 442 |
| `BenchmarkScanStamped` | 60, 19, 22 | 30, 64, 42 |
| `BenchmarkReceive/rounded-local` | 308, 258, 247 | 227, 291 |
| `BenchmarkDelete`, which does not compact | 353, 397 | 437, 276 |

The first and the fourth looked worse. So each was also timed as the best of 150 stretches of about 2 ms, which few interruptions reach. The scan had 200,000 rows there.

| best of 150 | before | after |
|---|---|---|
| lookup among 10,000 rows | 152, 151, 143 | 151, 144, 99 |
| scan of stamps | 10.2, 10.1, 9.8 | 9.2, 10.5, 6.2 |
| insert | 367, 452, 306 | 442, 444, 305 |

Steady deletes now also cause compaction, where their slots used to be reused. That was not timed. Under such a load, a relay's peak memory fell from 424 MB to 142.

## Tests that changed

- `TestALoadedTableIsLikeOneThatWasWritten` expects a tombstone's slot in the narrow slab, and still checks every slot.
- `TestTableBehavesLikeAMap` and `TestCompactingKeepsEveryRowAndReturnsTheFreeSlots` insert narrow tombstones, as the product does. The first also checks every row's checksum now.
- Others only follow a renamed field or a new argument.

## Not done

A full origin still takes deletes of absent ids, at about 32 bytes each ([bug 1880](bugs/1880-full-origin-takes-exempt-writes.md)). [A tester](tries-against-tombstones-and-full-nodes.md) has since added a simulation with full nodes, and taken the times again.
