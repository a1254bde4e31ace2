# A salvage that had lost a file left deleted rows in a new cluster

**How it showed.** A salvage's `*.outlived` files were removed, as by a copy that missed them. `redelete --doubtful take` into a new cluster succeeded, and left the 40 rows that those listed.

**Found by** a tester, who read the code.

**Cause.** [That file](forgotten-delete-in-a-new-cluster.md) was written only if it had ids, so a missing one read as empty.

**Fix.** It is always written, and the manifest says so (`Salvage.HasOutlived` in [`snapshot/salvage.go`](../../internal/tool/snapshot/salvage.go)). An import or `redelete` into another cluster fails without it, before any row has changed.

**Test.** `TestANewClusterLosesTheRowsThatANewerCopyHadDeletedAndForgotten` now has that case too, on real processes.

**Cost.** One more small file for each table and partition, and a field in the manifest. A salvage of an earlier release is read as before, since nothing in it says which files it had.

**Tried against it.** A tester removed, emptied and shortened such a file, and put another table's or partition's in its place. Each was refused. A salvage of this release and one of b3ea31e7 were each read by the other's tool.
A list that is copied in from another salvage of the same position passes, and the rows that it lacks are counted as unknown.
