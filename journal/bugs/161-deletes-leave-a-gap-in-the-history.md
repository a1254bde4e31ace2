# A burst of deletes, or one large one, leaves a silent gap in every node's history

**Fixed.**

**Found by** a model that tested disks, and one that tested guards.

**How it showed.** After 1.2 GB of rows were deleted in 2 s, or 280 MB in one request, status said "All is well" and the rollback was refused for a gap.

**Cause.** A delete takes 8 bytes of the Raft log and a whole row of history, so nothing slowed it. With 256 MiB queued, or in one version, the log dropped the block and noted nothing. All members apply the same entries.

**Fix.** Neither limit drops anything. Between entries, a ledger writes its own queue while the node's are too long. A block that the disk does refuse is reported, with the oldest time that the node can restore, for as long as the history is short.

Our first try kept a large version whole and left it at that. Its rollback did not end in 120 s, since each step of 1 MB decoded all 280 MB again. The leader now keeps such a page, in pieces.
Refusing large deletes was the alternative. It would not have covered dense layers, whose size a request does not show.

**Test.** `TestDeletesOfMoreThanTheQueueHoldsLeaveNoGap`, `TestARollbackBringsBackAllThatOneRequestHasDeleted` and `TestAShortHistoryIsReportedWithItsOldestTimeForAsLongAsItIsShort`.

**Cost.** A burst of deletes goes at the speed of the disk. One request's rows are held in memory until they are written. A version of over 2 GiB cannot be sent to another node, so only a leader that has it can restore it.
