# Importing a salvage deleted and overwrote the origin's rows

**How it showed.** The documented "salvage, override, import" deleted 19,233 of 20,000 acknowledged rows that the restored origin had, and exited 0.

**Cause.** A salvage wrote the same manifest as an export. An import takes that for the whole model: it deletes every other row, and ignores versions.
But a region lacks its backlog, a partial salvage lacks partitions, and the origin may have gone on.

**Fix.** A salvage's manifest has a layout of its own, with the history that each partition's copies had followed. Importing one deletes nothing. It sends
the rows and their versions to `TableService.Rescue`, and the group's leader judges each from the last version that the two histories share
([`ledger/rescue.go`](../../internal/publishing/ledger/rescue.go)). It publishes a row only if it has not touched that row since.

Comparing versions would not do: an override raises every row above all that was lost. So the ledger remembers its last real write and its last delete, and what those
were at the last override. The entry that publishes rescued rows fails if any row was written after they were judged, so a trainer may run.
Where the origin cannot prove which state is newer, it keeps its own, and the import fails and names `--doubtful take` and `--doubtful keep`.

**Tests.** `TestKeepingARegionsRowsDeletesNoneThatTheBackupHas`, `TestKeepingARegionsRowsDeletesNoneThatOnlyTheOriginHas`, `TestImportingAPartialSalvageKeepsThePartitionsThatItLacks`,
`TestImportingASalvageAfterAnOverrideUndoesNothingNewer`, `TestAnImportFailsUntilTheOperatorHasChosenForDoubtfulRows`,
`TestASalvagedRowIsJudgedFromTheFork`, `TestARescueThatATrainerOvertakesWritesNothing`.

**Cost.** A new call, a new flag on a log entry, and a new field in the origin's checkpoints. A member of an earlier release applies the entry without its condition, so finish an upgrade first.
Earlier releases refuse the new manifest. What an earlier release wrote [needs the operator's word](salvage-of-an-earlier-release.md). During an import, a group's publishes wait
for two log entries for each 512 KiB of salvaged rows; that was not measured. A delete that only the lost history had takes [a step of its own](lost-delete-is-not-made-again.md).

**Not built.** A condition on each row's version, checked as the entry is applied. Members drop tombstones at different times, so they could have decided differently.

**Found by** the review that made the list of known bugs.
