# A salvage can add a row that another lost history had deleted later

**Open.** It takes two lost histories, and a delete whose tombstone no copy has any more.

**How it showed.** A row was added, and lost in a restore. On the restored origin a trainer deleted that id, and the tombstone was dropped. The origin was restored again, and both histories' salvages were imported. The row came back as `ADDED`.

**Found by.** Random orders of restores, overrides and imports on a ledger: 5 of 200,000. It was not run on real processes.

**Cause.** The second history lacks every row that the first added, deleted or not. Without the tombstone nothing says which ids its trainer deleted, and the [record of forgotten deletes](bug-forgotten-delete-between-salvages.md) bears only on rows of its own history.

**Test.** `TestARowOfOneLostHistoryStaysDeletedByAnother` is expected to fail.

**What is left to try.** No copy can tell that row from the others, so the most that a fix can do is to put all that the first history added in doubt. A region cannot even show that there were deletes, since every override raises its horizon.
That was not built: it would stop an import whose rows are nearly always right, and `TestAnOlderCopyAddsNoRowWhoseTombstoneANewerOneHadDropped` asks for them to be taken.
