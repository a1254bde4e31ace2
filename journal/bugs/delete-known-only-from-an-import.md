# A delete that a lost origin knew of only from an import was undone

**How it showed.** 100 rows were added, and one copy stopped. 50 were deleted, and another copy dropped their tombstones. The origin was restored, and imported the newer copy.
Then it was restored again, and imported a host of that second history. When the older copy was imported, the 50 rows came back as `ADDED`, and the import exited 0.

**Found by** random orders of restores and imports on a ledger, while [another fix](delete-of-another-lost-history.md) was checked. It was then shown on real processes.

**Cause.** The second history knew of the deletes only by its [record of forgotten ones](forgotten-delete-between-salvages.md). That is in no row, so no region has it, and no salvage.

**Fix.** Every copy does have its history's terms. So before a group records such deletes, it begins a term whose id carries a mark (`ledger/inherited.go`).
A salvage with that mark after its fork counts as having forgotten deletes. The group that imports it marks its own history in turn, and puts in doubt each row that another history would add.
In the other order of imports, `redelete` counts such a row as `UNKNOWN TO THE SALVAGE`.

**Tests.** `TestADeleteThatALostOriginKnewOfOnlyFromAnImportIsNotUndoneUnasked` on real processes, `TestADeleteThatWasOnlyImportedOutlastsLaterRestores` and `TestARowThatALostOriginMayHaveKnownToBeDeletedIsUnknownToItsSalvage`.

**Cost.** Such an import begins a term in each group, with no election. Its id has 43 random bits and not 63. The entry is of a kind that earlier releases apply, but their leaders make no mark.

The mark does not say which rows were deleted, so the import fails until the operator chooses, and `--doubtful take` adds the deleted rows with the others.
To have them judged exactly, import the first history's newer salvage again beforehand. Feeding the records themselves to the regions would change the feed, its images and exports, and was not tried.

**Since then.** That record is gone. A salvage now [asks whenever the origin has been used](../no-guess-between-histories.md).
