# An override destroyed the last copies on an intact disk that came back

**How it showed.** One disk was lost and one was only down. After an override the second returned and gave up its data: of 100 acknowledged rows the origin lacked 50, and had older values of 50.

**Cause.** A member whose seat had gone was dropped at once.

**Fix.** It now applies its whole log and saves its rows in a folder `aside-group-*` first (`group/aside.go`). Status names the folder, and `salvage` reads it.
Once the node has rejoined, it offers the leader each row that changed after the fork, deletes too, as an import of a salvage does (`origin/merge.go`).
It removes the folder only if nothing was in doubt. A member that is outvoted keeps its rows in the same way, and merges none.

**What the audit found.** In `override-intact` the survivor had led its group behind a cut. The override applied the publishes that it had never acknowledged, and so 437 rows of the returning disk were in doubt.
The origin now knows that whatever a later leader wrote is newer than those (`TestWhatADeposedLeaderNeverAcknowledgedPutsNoRowInDoubt`).

**Tests.** `TestAnOverrideKeepsWhatAnIntactDiskBringsBack`, `TestAReturningDiskBringsBackItsDeletesAndOverwritesNothingNewer`, `TestRowsThatCannotBeMergedStayInQuarantineForSalvage`, `TestRestoresAndOverrides`,
and `TestAMemberWithAForgedCheckpointIsOutvoted`.

**Cost.** One more copy of the group on that disk, and one partition in memory while it is merged. A node that has no room exits, and keeps its member.
The rows come back under new versions. Entries that were never acknowledged may come back with them, even a fenced trainer's, if nothing has written those rows since.

**Found by** the review that made the list of known bugs.
