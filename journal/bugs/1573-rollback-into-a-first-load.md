# A forced rollback into a first load left a part of the table whole

- **Who found it.** The model that fixed the earlier bug named it, and a model that tested the catalog showed it.
- **How it showed.** The rollback left 4,464 of 70,000 rows, and an export then called the table complete. After the table had been loaded again, an import of that export deleted 65,536 rows unasked.
- **Cause.** The table kept the receipt of the load that the rollback had cut back. [1443](1443-rollback-leaves-an-empty-table-whole.md) took a receipt only from a table that was left empty.
- **Fix.** Such a table stays open, as after the import of an export of that moment. Hosts go on serving it, since the operator has asked for those rows. A forced rollback into a later load still leaves the table whole: it had a receipt, or rows, before that load.
- **Test.** `TestAForcedRollbackIntoAFirstLoadLeavesItsTableOpen` found it whole without the fix.
