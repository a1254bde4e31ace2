# An older salvage brought back a row that a returning disk had deleted

**How it showed.** The survivor of an override had missed two changes of each of two rows. One was added and then deleted, and the other was changed and then changed back. A region had only the first changes.
The disk that had both came back, was merged, and its folder was removed. Importing the region's salvage then published the deleted row and the replaced value, and counted neither as in doubt.

**Cause.** For both rows the origin already agreed with the disk, so the merge wrote nothing. They still looked untouched since the fork, and any change of the lost history beats such a row.

**Fix.** A merge or import also publishes a row that the lost history changed back to what the origin has (`Judgement.ChangedBack`). A later salvage finds that it came from a rescue, and [is judged against that](second-salvage.md).

**Test.** `TestAnOlderSalvageUndoesNothingThatAReturningDiskKnew`.

**Cost.** Those rows take a new version, or a tombstone, though the import counts them as `UNCHANGED`.

**Found by** a reviewer of the fixes for rescues.

## Two imports in a row

**How it showed.** An import made no deletes, and so left no trace of its tombstones. If an older salvage was imported before the newer one's `redelete`, it added the rows that the newer knew to be deleted, and they stayed until that was run.

**Fix.** An import publishes the tombstones of rows that the origin lacks too (`leaveTombstones` in [`snapshot/deletes.go`](../../internal/tool/snapshot/deletes.go)), as `redelete` would. That takes no row away.
It leaves to `redelete` those that may not have been published, and those of a log without its checkpoint.

**Test.** `TestAnOlderSalvageAddsNoRowWhoseTombstoneANewerImportHad`.

**Cost.** An import lists the origin's ids in each table and partition that has tombstones, and makes those publishes, which `redelete` made before.

**Tried against it.** A tester imported and redeleted two or three salvages of hosts, origin disks and exports in about 60 random orders on real processes, some at once, beside a trainer, kills, second overrides and returning disks. Three had 150,000 ids, over several pages of each partition.
With one lost history, every row ended right. Once, an older salvage added 155 rows whose tombstones only a killed origin's log had. They stayed until that one's `redelete`, [as documented](../../docs/recovery.md#the-origin-is-behind), and that took them all out.
