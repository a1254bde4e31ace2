# A salvage could add a row that another lost history had deleted later

It took two lost histories, and a delete whose tombstone no copy has any more.

**How it showed.** A row was added, and lost in a restore. On the restored origin a trainer deleted that id, and the tombstone was dropped. The origin was restored again, and both histories' salvages were imported. The row came back as `ADDED`.

**Found by.** Random orders of restores, overrides and imports on a ledger: 5 of 200,000. It was not run on real processes.

**Cause.** The second history lacks every row that the first added, deleted or not. Without the tombstone nothing says which ids its trainer deleted, and the [record of forgotten deletes](forgotten-delete-between-salvages.md) bears only on rows of its own history.

**Fix.** No copy can tell that row from the others. So once a copy has been offered that may have forgotten deletes since its history parted from another, each row that the other would add is in doubt (`forgetsDeletesAfter` in `ledger/forgotten.go`).
The group's own forgotten deletes have that effect too. In the other order of imports, `redelete` counts the row as `UNKNOWN TO THE SALVAGE`.

**Tests.** `TestARowOfOneLostHistoryStaysDeletedByAnother`. One case of `TestAnOlderCopyAddsNoRowWhoseTombstoneANewerOneHadDropped` had asked for such rows to be taken, from the same evidence.
It now expects doubt, and two new cases expect them to be taken where the other history can have forgotten no delete.

**Cost.** Such an import fails until the operator chooses, though its rows are nearly always right. `--doubtful take` adds the deleted row with them.
A history that took publishes before an override counts as having forgotten deletes, since the override raises its copies' horizon.
A tester saw all 100 rows of a second import in doubt after two restores with no delete at all, probably for that reason. So it is after an import before the override, too.
Where each override comes straight after its restore, no row is in doubt: `TestRestoresWithNoForgottenDeletePutNoRowInDoubt`.
They were all the same if the two histories had parted in an earlier term than the group and the second did, since the record kept no term that they shared. It now has the group's own fork:
`TestACopyThatPartedBeforeTheForkIsNotInDoubtForAnOverrideAlone`.

**Run again.** Of 150,000 random orders, four had shown this, and none does now. In one, with or without the fix, a row stayed that a third history had deleted:
the salvage that was imported had never had the row, and its origin knew of the delete only from an import. That is [another bug](delete-known-only-from-an-import.md).

**Since then.** That record is gone. A salvage now [asks whenever the origin has been used](../no-guess-between-histories.md).
