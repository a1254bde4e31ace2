# A delete that a restored origin has lost is not made again

**Open.** A row is deleted after the backup, and a region has that delete. After the restore, the override and the import, the row is back with the backup's value, on the origin and on every host. The import does not count such rows.

**Found by.** The audit, in `restore-aside`. One region still had the row's last value, and another had its delete. The salvage of both left the row out, so the origin kept an older value than either.

**Cause.** A salvage has no tombstones, and importing one deletes nothing. That rule is the fix for [bug 14](bug-14-importing-a-salvage.md), in which an import deleted 19,233 of 20,000 rows. Rows are not signed, and a wrong delete cannot be seen afterwards.

**What was done.** The origin can judge a lost delete, and does so for [a member's own disk](bug-21-returning-disk.md). A salvage could offer it the rows that whole copies lack. That would break the rule, and is not built. Have the trainer delete such rows again.

**Test.** `TestADeleteThatOnlyARegionHasOutlivesARestore`, which is expected to fail. The audit's checker `revived` fails in `restore-aside` and `override-ahead`.
