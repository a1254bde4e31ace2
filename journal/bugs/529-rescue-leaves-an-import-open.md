# A rescue leaves a finished import on record

**Fixed.** Found by a model that tested rescues, with a script on the real programs. Every later rollback was refused.

- **Cause.** The backup had the import's beginning, and regions hand back only the catalog.
- **Fix.** `reopen` ends the record, unless the catalog says that an import of that release is unfinished.
- **Test.** `TestARescueEndsTheImportThatTheBackupCaughtRunning`.
- **Cost.** In a cluster with one release, it also ends that of an import which was killed. `TestARescueKeepsAKilledImportOnRecord` shows that, and was expected to fail.

**Since then.** The record is now in the catalog for `base` too, as [receipts](../receipts.md), so `reopen` ends no load. `TestARescueKeepsAKilledImportOnRecord` passes.
