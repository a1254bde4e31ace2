# An older tombstone hid a delete that a lost origin knew of only from an import

**How it showed.** 25 rows were deleted, and the origin was backed up. They were added again with 25 others, and all 50 were deleted, which only an export showed. The restored origin imported that, and was lost in its turn.
After a second restore, an older salvage added the 50 rows. `redelete` of the second history counted 25 as `UNKNOWN TO THE SALVAGE`, and said nothing of the rest.

**Found by** a tester of [a like fix](older-tombstone-hides-a-delete.md), with random orders of restores and imports on real processes.

**Cause.** Such a salvage [may know of deletes that are in none of its rows](delete-known-only-from-an-import.md). `redelete` asked about that only for rows of which it had no tombstone. These had one from before the backup, which the origin rightly found older than its rows.

**Fix.** It asks too for those whose tombstones are from before that import (`countInherited` in [`snapshot/deletes.go`](../../internal/tool/snapshot/deletes.go)). Like the others, they are counted and stay, since the salvage cannot say which rows were deleted.

**Test.** `TestAnOlderTombstoneHidesNoDeleteThatALostOriginKnewOfOnlyFromAnImport`, on real processes.

**Cost.** `redelete` of such a salvage has its tombstones judged twice more. No format has changed.

**Tried against it.** Another tester read the change, which only adds to a count, and ran three more random orders of restores, imports and `redelete` on real processes. Two ended right. In the third, with two lost histories, 2,563 rows differed from what was last published, and `--doubtful take` changed each of them, so all had been in doubt.

**Since then.** `countInherited` is gone. The origin calls such rows [unknown after any other salvage](../no-guess-between-histories.md#a-delete-that-was-only-imported), and `redelete` fails until the operator chooses.
