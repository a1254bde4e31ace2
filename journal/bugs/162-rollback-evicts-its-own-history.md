# A rollback evicts the history that it reads, and stops half done for good

**Fixed.**

**Found by** a model that tested releases and rollbacks, from a lead by one that read the design.

**How it showed.** On disks at the reserve, the rollback failed after a third of 60,000 rows, and a second try was refused.

**Cause.** `makeRoom` deleted the oldest files whatever a rollback needed, and the rollback's own writes used up the room.

**Fix.** One function deletes history, and it spares all that a stop or a [pin](163-drained-nodes-delete-a-rollbacks-history.md) needs. If nothing else can go, new history is not recorded, and status says so.

**Test.** `TestARollbackKeepsItsHistoryWhenTheDisksFill` and `TestAFullDiskTakesNothingThatARollbackNeeds`.

**Cost.** On such disks the rollback itself cannot be undone. While it runs or has failed, its history gives no room to the Raft log.
