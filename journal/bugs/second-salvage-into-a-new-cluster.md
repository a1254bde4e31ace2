# In a new cluster, a second salvage brought back rows that the first knew to be deleted

**How it showed.** One region was down while 100 of 200 rows were deleted. The origin was lost, and a new cluster was loaded from the other region. When the first region's folders were salvaged and imported too, all 100 rows came back, as `ADDED` and with none in doubt.

**Found by.** A tester of the operator's tools.

**Cause.** The new cluster never had those rows, so the first import left no trace of their tombstones. The [record of forgotten deletes](forgotten-delete-between-salvages.md) was not kept for another cluster's salvage.

**Fix.** The import of such a salvage records, for each table and partition, the last delete that it knew of. A row that the origin lacks is in doubt if a later salvage of another cluster has it from before then, or from another era (`Forgotten.Foreign` in `ledger/forgotten.go`).
The import then fails, and says to salvage the folders of both together. That leaves the deleted rows out, and `--doubtful take` adds the rest.

**Test.** `TestASecondSalvageOfAnotherClusterAddsNoRowThatTheFirstMayHaveDeleted`. The tester's case was run again.

**Cost.** Older rows that only the second salvage has are in doubt too, since the origin does not keep which rows were deleted. If the first folders are gone, neither choice may be right for all of them.
An import makes one more request for each table and partition with deletes, or for each pair of an old and a new partition if their number has changed. An earlier release's tool or origin records nothing.

**Since then.** That record is gone. A salvage now [asks whenever the origin has been used](../no-guess-between-histories.md).
