# The upgrade called empty tables whole, so hosts served part of their first load

- **Who found it.** A model that tested restores.
- **How it showed.** A cluster of `cce6a6c3` had a model with one imported table and one empty one. After the upgrade, a host answered 33 to 42 times from a part of the second table's first import.
- **Cause.** The conversion gave a receipt to every table of a release that had been loaded. A beginning looked at a table's rows only if it had no receipt.
- **Fix.** [One rule](../what-is-not-proved-whole.md): a load that gives rows to an empty table is a first load, unless a first load of that table has already ended. No other receipt counts, so clusters that have the false ones stored are right too.
  The first amendment under this version also takes those receipts back (`checkEmptyTables`), so that no export calls such a table whole. The end of a first load now sets `Since`, so a rollback to before it asks first.
- **Tests.** `TestAnEmptyTableIsRefusedInItsFirstLoadWhateverIsOnRecord` found the table `Open` in all eight cases without the fix. `TestOnlyAnEmptyTableLosesTheUpgradesReceipt` found the empty table `Whole`.
