# An export of a moment in the first import counts as whole

**Fixed in part.** Found by a model that tried to break the fixes of restores, with a script on the real programs.

- **How it showed.** Its import deleted 65,536 of 120,000 rows. A rollback to such a moment did the same.
- **Cause.** A cluster with one release kept no record of when its first import ran.
- **Fix.** Group 0 logs each group's version as an import into empty tables begins, and as it ends (`ledger/fillings.go`). A rollback to in between needs `--force`, and an export from then deletes only with `--others delete`.
- **Tests.** `TestAnExportOfAMomentInTheFirstImportDeletesNothingUnasked`, which now kills a real import where it held a load open around two. Also `TestAnOperatorCanGiveUpAKilledFirstImport` and `TestAFirstImportLastsUntilItsTablesAreFilled`.
- **Cost.** A new kind of entry, and a record of the last 256 such imports in group 0's image. Each import asks the origin nodes which tables have rows. After one that was killed and never run again, rollbacks and exports need their flags until `release complete --force`.
- **Not built.** A record in the catalog would send each first import to every host, and make each restore from before it a lost catalog. A record of only the end would refuse the very export that a new cluster was loaded from.

A trainer's own first publish is not recorded, since Freshet cannot tell when that has ended. The earlier test is kept for that case, and is expected to fail: `TestAnExportOfAMomentInATrainersFirstLoadDeletesNothingUnasked`.
