# An export of a moment in the first import counts as whole

**Fixed.** Found by a model that tried to break the fixes of restores, with a script on the real programs.

- **How it showed.** Its import deleted 65,536 of 120,000 rows. A rollback to such a moment did the same.
- **Cause.** A cluster with one release kept no record of when its first import ran.
- **Fix.** Group 0 logs each group's version as an import into empty tables begins, and as it ends (`ledger/fillings.go`). A rollback to in between needs `--force`, and an export from then deletes only with `--others delete`.
- **Tests.** `TestAnExportOfAMomentInTheFirstImportDeletesNothingUnasked`, which now kills a real import where it held a load open around two. Also `TestAnOperatorCanGiveUpAKilledFirstImport` and `TestAFirstImportLastsUntilItsTablesAreFilled`.
- **Cost.** A new kind of entry, and a record of the last 256 such imports in group 0's image. Each import asks the origin nodes which tables have rows. After one that was killed and never run again, rollbacks and exports need their flags until `release complete --force`.
- **Not built.** A record in the catalog would send each first import to every host, and make each restore from before it a lost catalog. A record of only the end would refuse the very export that a new cluster was loaded from.

## A trainer's first publish

- **Fix.** A mirror that has found a table empty says, after each round of its first rows, how long it has been filling. The origin records that span, which is closed at once.
- **Test.** `test_no_rollback_goes_back_into_a_first_publish_unasked`.
- **Cost.** Two entries for each round of about 200 MB, each of which takes one of the 256 places. The span begins up to a second early.
- **Not built.** An open record, as for an import, would refuse every rollback after a trainer was killed, as in [525](525-unfinished-filling-refuses-rollbacks.md). Going by the pacer's first load would cover only a mirror's first round, or else the whole life of a table that grows.

**What was left.** A round that has not ended is not covered, nor is a rank that found another's rows there. A trainer with no mirror does not say when its model is whole: `TestAnExportOfAMomentInATrainersFirstLoadDeletesNothingUnasked` was expected to fail.

**Since then.** Every table now has [receipts](../receipts.md). A rollback or import asks before it deletes rows back to a moment with none, whoever filled the table, and trainers open their tables before the first row. `TestAnExportOfAMomentInATrainersFirstLoadDeletesNothingUnasked` passes.
