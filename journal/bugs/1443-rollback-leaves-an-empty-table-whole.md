# A forced rollback left an emptied table whole

- **Who found it.** A model that tested the operator's tools.
- **How it showed.** A rollback to before a table's first import emptied it. Its next import was served in part, and an export from between the two deleted all 30,000 rows unasked.
- **Cause.** No ending of a load took a receipt back.
- **Fix.** A rollback takes the receipt from a table that it has emptied, unless the table was whole at the restore point. After any load that may have left a table empty, the next beginning looks at its rows.
- **My first fix failed.** It asked every origin node which tables had rows, and followers had yet to apply the deletes. Only leaders are heard now, after a barrier (`tablesHeld`). A beginning and `reopen` ask in the same way.
- **What is left.** [1573](1573-rollback-into-a-first-load.md) has the middle of a first load. A forced rollback into a later load still leaves those rows whole, since [`--force` is the operator's word](../receipts.md#what-went-wrong-on-the-way) for that.
- **Test.** `TestATableThatARollbackHasEmptiedIsRefusedInItsNextLoad` found the table whole without the fix.
