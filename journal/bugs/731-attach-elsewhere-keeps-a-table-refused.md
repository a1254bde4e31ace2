# An attach to another table kept hosts refusing a table that had been imported whole

**Fixed.** Found by a model that tested [receipts](../receipts.md), by reading.

- **How it showed.** A trainer was killed in its first publish, and the operator imported the table with `--others delete`. Meanwhile another model's trainer attached. The import succeeded, and hosts went on refusing the table.
- **Cause.** All trainers shared one load, dated by the last of them to begin. An import makes up only for loads that began before it.
- **Fix.** Trainers that begin at different revisions have a load each.
- **Test.** `TestAnImportEndsAKilledTrainersLoadThoughAnotherTableIsOpenedMeanwhile`, which failed first.
