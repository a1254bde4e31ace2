# An override lost the rows that only a damaged member's log had

**How it showed.** One member was down, a second lost its disk, and the checkpoint of the third was damaged. Its log was intact, and was the last copy of the newest acknowledged rows. The group waited.
After an override nothing read those entries, and the log was cut as usual. If it was the log that was damaged, its files were kept as `damaged-log-*`, but no tool read what was left of them either.

**Found by.** A tester of the rescues.

**Cause.** Rows were set aside by applying a member's log to its checkpoint. Whether an entry takes effect, and under which version, depends on all the entries before it. So the log alone does not say what was published.

**Fix.** Before such a member is given up, the rows in its log, or in every intact entry of a damaged one, are saved in a folder `guessed-group-*`, with a record of the log's terms (`group/orphan.go`).
Each row has the last value that the log may have given it, less the publishes that the log itself shows to be fenced or repeated (`ledger/orphan.go`). Once the node has rejoined, it removes the folder if the group has that log, as it does after the fault of one disk.
Otherwise it merges the rows that were published for sure and that the group has never had. The rest stay, status names the folder, and `salvage` reads it.

A stamped publish is never sure: its writer may have been fenced before the log begins. So a trainer's rows come back only with `--doubtful take`. They are not lost, but the operator has to choose them.

**Tests.** `TestAnOverrideKeepsTheLogOfAMemberWhoseCheckpointIsDamaged`, `TestAnOverrideKeepsWhatIsLeftOfADamagedLog`, `TestTheRowsOfAnOrphanedLogGoOnceTheGroupHasThatLog`,
`TestAGuessLeavesOutWhatItsLogShowsToHaveChangedNothing`, `TestTheRowsInADamagedMembersLogCanBeSalvagedAfterAnOverride`.

**Cost.** A node with a damaged checkpoint or log reads that log, and writes its rows, before it rejoins. Without room for that it exits. A node that keeps a `damaged-log-*` reads it at each start, for each group in which it has never had a seat.
`RescueRequest` has a new field, without which an origin of an earlier release takes guessed rows that it lacks.

**Not built.** The override could append such a log to the survivor's. But that needs the two to meet, and a survivor that was down for a minute is usually further behind than a log reaches.

**Left.** Rows that only the damaged bytes, or the rest of a damaged checkpoint, had are not read. Such a row is lost only if both disks that had it have failed, and the operator has accepted the loss by an override.
If the ids of its terms are lost, [nothing proves](orphan-with-unnamed-terms.md) that the group has a log.
