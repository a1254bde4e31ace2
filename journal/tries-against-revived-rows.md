# Tries against the slab of revived rows

A model that had not written them tried to break the fixes of [2042](bugs/2042-revived-rows-take-their-memory-twice.md) and [2043](bugs/2043-a-host-that-was-down-dies-at-each-start.md), 0ad1c05f and 8fa439a8. It found no bug. Two lines of the fix had no test, and now have.

## Who holds a value

A revived row's value is now reused once the row is deleted, and zeroed or unmapped if it was the slab's last. So no caller may keep it across a write to that row. These were read: commits, merges, repairs, restamps, replays, saves, lookups, the origin's reads, the coding of blocks, the decoder's bases, checks, refills and salvages. Each uses a value before the write, or hands it to the backlog, the shared log or the undo history before it.

Recoding a tail comes closest. Its changes keep their bases past the writes, but by then it reads only the arriving rows.

To check the reading, a patched build overwrote each record as it was freed. It passed the short tests of `feed`, `replica`, `exporter` and `rowset`, and the last run below.

## On real processes

Three origin nodes, two relays and two hosts held rows of 1 KB in three partitions. A publisher deleted and revived 0.3% to 90% of the rows in turns. Half of each row's weights stayed the same, so that deltas had work. Every few seconds a node was killed, stopped or paused.

Every weight of every lookup was held to what had been published at the answer's version. Afterwards each host alone was asked for all rows, and again after `kill -9` of every node.

| run | revivals | rows looked up | faults | of those, kills with a file half written | wrong |
|---|---|---|---|---|---|
| 30,000 rows | 276,000 | 1,134,000 | 17 | 4 | 0 |
| 1,000 tables of 40 rows | 28,000 | 128,000 | 14 | 2 | 0 |
| 40,000 rows, 80 Mbit/s, then a rollback | 406,000 | 1,232,000 | 18 | 11 | 0 |
| The patched build: 20,000 rows, 20 Mbit/s, then a rollback | 201,000 | 868,000 | 11 | 4 | 0 |

No lookup was refused, no node died, and none logged damage or a repair. With 1,000 tables no node had over 36 mappings. The script of 2043 ran once more, with no kill.

The first run also asked for a rollback, which was refused without `--force`. The script compared the rows with the earlier time all the same, so its last two checks, one of them after the kill of every node, are void.

## In the store alone

Random writes, removals and steps of compaction agreed with a model for rows of 8 bytes to 240 KB. One revived slab held 499 MB, and so had a mapping of its own to give up.

Old and new were timed in turns on a crowded core, so only large differences count.

| | 102c2244 | new |
|---|---|---|
| `BenchmarkChurn`, ample slack, µs a row (7 runs) | 2.2 to 3.0 | 2.4 to 3.7 |
| `BenchmarkChurn`, tight slack (3 runs, as below) | 5.3 to 6.9 | 5.4 to 7.5 |
| Random deletes and revivals of 32 bytes, µs of CPU a write | 0.8 to 1.1 | 0.6 to 0.9 |
| The same, of 1 KB | 1.1 to 1.2 | 0.8 to 1.3 |
| A table's only revived row comes and goes, 1 KB, µs of CPU | 0.4 to 0.5 | 0.5 to 0.6 |
| The same, 8 KB | 1.1 to 1.6 | 10.9 to 12.3 |
| 20,000 tables with 10 revived rows of 1 KB each, MiB resident + in page tables | 278 + 1 | 299 + 79 |
| The same with 9 of the 10 deleted again, MiB counted | 26 | 206 |

The median of the first line rose by 8%, which is within its noise. The last three lines are real costs, and break no promise:

- A slab of rows over 4 KB takes a block for its first row and returns it with its last, which costs a system call and page faults.
- Each slab with a block has a page of page tables, as every wide slab has. `Bytes` does not count it.
- Records of rows that were deleted once more stay until they pass both 64 KB and a 64th of the table's rows, tombstones included, or no revived row is left. `Bytes` counts them.

## The tests

- **`TestRowsThatAreRevivedDuringASaveWaitOutsideTheHeap` is a fair replacement** of `TestFewRevivedRowsGatherDuringASave`. The old one could pass only if slots changed during a save, and took the slot for a sign of the heap. The new one measures the heap, and fails with the old store: 5.3 MB for values of 4.1. It does not show that the move takes no memory twice. `TestRevivedRowsDoNotTakeTheirMemoryTwiceWhileTheyMove` does, and fails if the rows do not leave from the slab's end.
- `TestRevivedRowsThatAreDeletedOnceMoreGiveTheirMemoryBack` fails if free records do not count towards compaction. `TestARevivedRowNeverGetsTheValueOfAnother` fails without the check of the owner.
- The store's short tests passed without `leaving`, and without closing the slab with its table. `TestOnceRevivedRowsBeginToMoveNoneIsLeftBehind` and `TestClosingATableReturnsTheSlabOfItsRevivedRows` are new, and were seen to fail without them.
- **4359f500 made `TestAHostIsGivenNoPositionWhileItLacksARowThatIsInNoBlock` stricter.** The old test passes with its mutant, and the new one fails on a missing row. It makes its state by hand, and asserts that it has.
- **Its exchange of a mutant is fair.** `host-starts-with-double-bound` survived because a catalog's bound replaces the one that a relay describes. That one is in force only until the first catalog, and otherwise goes only to the planner. `node-doubles-the-recorded-bound` was run, and is caught by a host that answers after the bound.

## Not tried

- Very short rows near a memory limit, where a revived row's 40 bytes matter.
- A revived slab of over 128 MB, an override or a refill on real processes.
- Whether a host can be ready before its first catalog. If so, the old mutant was not harmless, and needs a test.
