# A flipped bit in the index hid a row, and no audit mended it

**How it showed.** One bit of an index entry was flipped. A host said "not found" for a published row, before and after a `verify` that passed.
On a leader, an export lacked the row, and so did a region that was filled from it.

**Found by.** The review that made the list of known bugs.

**The cause.** Rows had checksums, and the way to them had none. A miss checked only the records that the index pointed to, and those were intact.

**The fix.** Whatever rests on a part of the [index](../../internal/storage/store/index.go) checks it first.

| part | check |
|---|---|
| an entry, or a vacancy | a parity bit. A search checks the entries on both sides of where it ends, and a scan, a move or a split checks all that it passes. |
| a segment's address, size and range of keys, and so the directory | a sum, held by each search |
| the record that an entry leads to | It must have the entry's prefix. This also catches a slot that a flipped free list handed out twice. |
| a row whose own key has flipped | `Find` checks the records that it looked at before it reports a miss. Only lookups did that before. |

After a failed check the copy is damaged, as for a row. A relay or host builds the table's index again from the records, and then compares the partition with its senders. An origin node reloads.

**Tests.** `TestAFlippedBitInAHostsIndexHidesNoRow` and `TestAFlippedBitInALeadersIndexHidesNoRow` failed before. The bit that they call the slot's is now the parity bit, so the first has one more case.
New are `TestNoFlippedBitOfAnIndexHidesARow`, which tries every bit, `TestChangesBesideAFlippedEntryHideNoRow`, `TestNoFlippedBitOfASegmentHidesARow` and `TestARowWhoseSlotIsHandedOutAgainIsNotSimplyGone`.

**Cost.** No memory for a row, and 24 bytes for a segment. One table can have 2^31 rows in a partition, down from 2^32.
A rebuild reads every row of one table under the partition's lock, which a flipped key now causes too. Nothing changes on the wire.
Old and new took turns three times on two cores of a busy machine, with rows of 256 bytes.

| ns for each row | before | after |
|---|---|---|
| `BenchmarkLookup`, 10,000 rows, prefetched | 126, 105, 116 | 142, 132, 153 |
| `BenchmarkScan` | 87, 100, 104 | 124, 121, 143 |
| `BenchmarkFill/random`, the store's part of publishing a new row | 557, 597, 528 | 550, 643, 717 |
| `BenchmarkReceive/exact` | 868, 862, 880 | 902, 1,013, 943 |
| `BenchmarkReceive/raw` | 367, 358, 400 | 375, 387, 377 |

**Not built:** mending only the flipped entry. By the time that it is noticed, writes may have inserted the hidden row again, or moved its neighbours.
