# One `set-aside-N` folder could mix two losses, and its salvage put old rows back

**Fixed, but for two narrow cases.** A model that [tested the operator's tools](../tries-against-the-operators-tools.md#leads) saw such a folder once. Another made it on purpose, on the real programs.

**How it showed.** A relay restarted when `reopen` had reached only group 0. It set groups 1 and 2 aside again, since their first folder had been renamed, and nobody deleted the new one.
After a second restore it put group 0 into that folder, and the other groups into `set-aside-2`. `salvage` refused the two together, and said to salvage them apart.
The mixed one then had all its rows in doubt, and no choice was right. `keep` leaves out group 0's newest rows. With `take`, which the manual gives for this case, every command succeeded, and 396 of 600 rows went back by two publishes.
An override of only some groups leaves such a partial folder too, with no restart.

**Cause.** A partition went into the first folder that had no file of it.

**Fix.** It goes only into a folder from whose partitions no override separates it (`storage/checkpoint/losses.go`). The notes in a folder already name each state's highest version, so older folders are judged too.
Within a group the eras decide. Between groups, the times of the versions are compared with those of the overrides that the node has followed.
A copy remembers only its last override, so the first partition that passes a folder by notes there which override ended it. The script, which had failed in two runs of two, then gave two pure folders and all 600 rows in two runs of two. With no restart, the old program passes too.

| option | why not |
|---|---|
| Close a folder once the node has followed an override. | A host follows it partition by partition, so one loss would fill all eight folders. |
| Compare eras only. | Each group counts its own. |
| Close a folder by the node's own clock. | With a clock that is behind, one loss would again fill all eight. |
| Have `salvage` refuse a mixed folder. | The operator would have to sort its files by hand. |

**What is left.** A folder that an earlier version has mixed stays so, and takes nothing more. Two losses of different groups can still share a folder if the origin's clocks were wrong by more than the time between them,
or if the first loss's groups followed the second override with nothing to set aside, before the others had set anything aside.
The expected failures `TestTwoLossesGetTwoFoldersThoughTheOriginsClocksWereWrong` and `TestTwoLossesGetTwoFoldersThoughTheFirstOverrideIsForgotten` show these two. Neither has been shown on the real programs.

**Test.** `TestAFolderHoldsTheRowsOfOneLoss`. Four of its five cases fail without the rule, and one without the note. The fifth guards against the first option above. No test in CI restores a real cluster twice in this way.
