# A burst of deletes, or one large one, leaves a silent gap in every node's history

**Fixed.**

**Found by** a model that tested disks, and one that tested guards.

**How it showed.** After 1.2 GB of rows were deleted in 2 s, or 280 MB in one request, status said "All is well" and the rollback was refused for a gap.

**Cause.** A delete takes 8 bytes of the Raft log and a whole row of history, so nothing slowed it. With 256 MiB queued, or in one version, the log dropped the block and noted nothing. All members apply the same entries.

**Fix.** Neither limit drops anything. Between entries, a ledger writes its own queue while the node's are too long. A block that the disk does refuse is reported, with the oldest time that the node can restore, for as long as the history is short.

Our first try kept a large version whole and left it at that. Its rollback did not end in 120 s, since each step of 1 MB decoded all 280 MB again. The leader now keeps such a page, in pieces.
Refusing large deletes was the alternative. It would not have covered dense layers, whose size a request does not show.

**Test.** `TestDeletesOfMoreThanTheQueueHoldsLeaveNoGap`, `TestARollbackBringsBackAllThatOneRequestHasDeleted` and `TestAShortHistoryIsReportedWithItsOldestTimeForAsLongAsItIsShort`.

**Cost.** A burst of deletes goes at the speed of the disk. One request's rows are held in memory until they are written.

## It came back

After one request that deleted 287 MB, the rollback was refused again, and asked for two running nodes to be started.

**Cause.** A page of history has whole versions, so this one had 287 MB, and went as one answer. A port closes a connection that holds over 256 MiB of unsent answers.
That had not mattered while a leader trusted its own copy. Once a rollback needed two nodes to agree, the leader's calls ended in `EOF`, which it took for a stopped node. `export --at` reads the same pages.
Our first guess was the probe's timeout of 5 s, since a large read holds the log's lock. Printing the error showed otherwise.

The test had not noticed. Its rows were few, and the Go publisher splits a batch into requests of a few MB, which our first new test overlooked too, and so passed.

**Fix.** `ReadHistory` streams a page in parts of 1 MiB, so flow control bounds what waits. That also ends the limit of 2 GiB for a version.
Counting the answer under the limit for rows, 1 GiB, would only have moved the failure. Pages that end inside a version would save memory too, but two nodes' pages can be compared only at the end of one.

**Test.** `TestARollbackUndoesOneDeleteOfMoreThanANodeSendsAtOnce` failed with the same message before.

A page still had to arrive within a minute, and each node held it in memory. [Bug 1224](1224-history-in-parts.md) ended that.
