# A second salvage could not be judged against the first

**How it showed.** One region's set-aside rows were imported, and its folders deleted. A second region came back, and each had other rows newest. With `--doubtful keep`, 428 of 5,737 rows stayed older than hosts had served them. With `take`, 396 did.
The same went for an origin disk that returned after the regions' salvage.

**Found by.** A tester of the rescues.

**Cause.** A rescue gives a row a new version. The origin remembered that it came from a rescue, but not the version that it had in the lost history.

**Fix.** Before each rescue the leader logs those versions, and the terms of the history that they are from (`ledger/rescued.go`). If a later salvage or merge is of the same history, its row is
`NEWER AT THE ORIGIN` if it is the older of the two, whatever `--doubtful` says. If it is the newer it is published, unless the row may have been written since. Deletes are judged alike. Those that had left no tombstone [were missed at first](forgotten-delete-between-salvages.md).

**Tests.** `TestASecondSalvageIsJudgedAgainstTheFirst`, `TestARescuedRowIsComparedByTheVersionThatItHadWhenItWasLost`, and with real processes `TestSalvagesOfOneHistoryAreImportedInAnyOrder`.

**Cost.** One more log entry for each 512 KiB of salvaged rows, for which the group's publishes wait too. A group keeps 16 bytes for each of its last million rescued rows, in memory and in its image, which so grows by up to 22 MB.
An earlier release skips the entry, and the new part of the image.

**Left.** A row is in doubt as before if over a million of its group's were rescued after it and the second salvage's is not [from beyond the first](late-salvage.md), if an earlier release rescued it, or if only one of the two salvages had followed some override.
The import then fails, and says to salvage all the folders together. So the guide still says to keep them while a region may come back. A returning disk leaves no folder to keep, but it had every change up to its last, so `keep` is [mostly](late-salvage.md) right for the rows that it leaves in doubt.

**Not built.** `salvage` could merge an earlier salvage. But an operator who has deleted the folders has usually deleted that too, and a returning disk is merged with no operator at all.

**Since then.** That record is gone. A salvage now [asks whenever the origin has been used](../no-guess-between-histories.md).
