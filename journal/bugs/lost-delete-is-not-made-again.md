# A delete that a restored origin had lost was not made again

**How it showed.** A row was deleted after the backup, and a region had that delete. After the restore, the override and the import, the row was back with the backup's value, on the origin and on every host.

**Found by.** The audit, in `restore-aside`. One region still had the row's last value, and another had its delete. The salvage of both left the row out, so the origin kept an older value than either.
A tester of the operator's tools found the same of a returning disk whose rows were in doubt: the salvage of its folders dropped 283 acknowledged deletes.

**Cause.** A salvage had no tombstones, and importing one deletes nothing. That rule is the fix for [bug 14](14-importing-a-salvage.md), in which an import deleted 19,233 of 20,000 rows. Rows are not signed, and a wrong delete cannot be seen afterwards.

**Fix.** The rule stands. A salvage now records its deletes, the import counts those that the origin has lost, and the operator makes them again with a step of their own, `freshet redelete`.
The leader judges each from the fork, as it does for [a member's own disk](21-returning-disk.md), so a row that the origin has written since stays.

Tombstones alone would not do, since they go after two bounds and most backups are older. A copy that has dropped them has had every change up to its horizon.
So if that is past the fork, a row that the origin has had since before the fork, and that the copy lacks, was deleted. A region with a backlog proves nothing in this way, which is what bug 14 got wrong.
Where the origin cannot tell that it had the row at the fork, the row stays even with `--doubtful take`, and the command counts it.

**Tests.** `TestADeleteThatOnlyARegionHasOutlivesARestore`, `TestALostDeleteIsMadeAgainThoughItsTombstoneIsGone`, `TestASalvagedDeleteIsLostOnlyIfItCameAfterTheFork`, and the audit's checker `revived`.

**Cost.** One more step and command. A salvage has a file for each table and partition, of 16 bytes for each tombstone, which earlier releases ignore. Importing a salvage lists the origin's ids if its copies have dropped tombstones.
`ListRequest` has a field that lets it do so before the override, so upgrade the origin before the command.

**Left.** In a new cluster that was loaded from an export, nothing shows which rows the salvaged copies once had. There only tombstones delete, and only with `--doubtful take`. [Salvaging the export with the folders](salvage-over-a-newer-export.md) avoids that.
