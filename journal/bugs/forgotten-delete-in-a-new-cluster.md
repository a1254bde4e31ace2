# A new cluster kept rows that a newer region had deleted and forgotten

**How it showed.** One region was down for over two bounds while 100 rows were deleted. The origin was lost, and a new cluster was loaded from that region. The other region's folders turned up, and both were salvaged together.
`redelete --doubtful take` deleted 74 rows and succeeded. The other 26, whose tombstones had been dropped, stayed, and were counted nowhere.

**Found by.** A tester of the fix for [the other order](second-salvage-into-a-new-cluster.md).

**Cause.** The salvage left those rows out, and kept no record of that. Only its own cluster's origin can judge a row that is merely absent, so for another's the step was skipped.

**Fix.** A salvage records the ids that one copy had and another had deleted and forgotten (`Deletes.Outlived` in [`snapshot/deletes.go`](../../internal/tool/snapshot/deletes.go)). To another cluster they are offered like tombstones.
Any other row that such a salvage lacks, in a partition with forgotten deletes, is counted as `UNKNOWN TO THE SALVAGE`.

**Test.** `TestANewClusterLosesTheRowsThatANewerCopyHadDeletedAndForgotten`. The tester's case was run again.

**Cost.** A salvage may have one more file for each table and partition, of 8 bytes for each such row. An earlier release ignores it. `redelete` into another cluster lists the origin's ids.

**An export** as the older copy was missed at first. Its rows are now recorded alike: `TestANewClusterLosesTheRowsOfAnExportThatANewerCopyHadDeletedAndForgotten`.

**Left.** Such a row is only counted, and stays, [if the older copy is not in the salvage](forgotten-delete-without-the-first-copy.md).

**Tried against it.** A tester loaded over 25 new clusters from random salvages of hosts, origin disks and exports, on real processes. Each wrong row was in doubt, or was that remainder.
