# A salvage left out rows that its folders had

**How it showed.** Two relays' folders had 2,040 and 3,624 rows, and the salvage of both had 2,040. Run again with more folders, a salvage kept the first run's empty files.

**Cause.** It took each partition from the one copy with the highest frontier, and on a full link a frontier stands still while rows arrive.
It also went on from any files of the same cluster, as an export does.

**Fix.** It [merges](../../internal/tool/salvage/merge.go) all copies by version. A row that one copy lacks is left out if that copy has dropped tombstones up to the row's version, or dropped the table.
Copies on their first load count too. Folders of different histories are refused, since their versions cannot be compared. A copy that was stopped half way through an override may hold both, and is salvaged only by itself. It also refuses an output folder that has files.
It now opens the data folders read-only, so a volume that has gone read-only can be salvaged.

**Tests.** `TestSalvageKeepsEveryRowThatAnyFolderHas`, `TestASalvageTakesRowsThatOnlyOneOfItsFoldersHas`, `TestASalvageThatIsRunAgainTakesRowsFromTheFoldersThatItNames`,
`TestMergedCopiesHaveTheNewestStateThatAnyKnows`, `TestOnlyCopiesOfOneHistoryAreMerged`, `TestAVolumeThatHasBecomeReadOnlyCanBeSalvaged`.

**Cost.** It reads every copy of a partition for each table, and has two in memory at a time where it had one. An interrupted salvage starts again.

**Found by** the review that made the list of known bugs.
