# 2042: Deleted rows that come back take their memory twice

**Fixed,** at first only in part, and then at its cause with [bug 2043](2043-a-host-that-was-down-dies-at-each-start.md). Found by a model that tested the operator's tools.

**How it showed.** A model of 205 MB fitted under limits of 340 to 450 MB, which the kernel enforced. Nine tenths of it were deleted, and 80 s later brought back. Within a minute the kernel killed nodes in all three runs: all six after an import, three after plain publishes, and one after a rollback.

**Cause.** A [revived row](../a-delete-frees-memory.md) has its value on the heap until compaction moves it to the wide slab. A copy looked for that work only every tenth of the target, so nearly all the rows gathered there. The heap gives their memory back only near the end of the move.

**Fix.** A copy also looks whenever its rows have grown by a 64th, or by 256 KiB if that is more. So few gather, and the heap reuses their room.
The tester had tried collecting between the steps, and both relays and the host were still killed. Rows probably move in another order than they were allocated in, so each span stays in use.

**Checked.** The tester's script was run once for an import and once for a rollback, with 65 s in place of the 80. No node was killed. In the import one relay still reached 371 of its 380 MB. That was not traced, and a save is the likely cause.

**What that left.** No row may change its slot during a save, a sweep or a comparison, so rows that come back meanwhile still gather. Keeping their values in a slab of their own would end that. That became the fix of 2043.

**Tests.** `TestFewRevivedRowsGatherBetweenTwoLooks` was seen to fail without the fix. `TestFewRevivedRowsGatherDuringASave` was expected to fail, until 2043 replaced it.
