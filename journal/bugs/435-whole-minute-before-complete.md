# A rollback that falls back to the whole minute reaches into a load

**Fixed.** Found by a model that tried to break the fixes of releases and rollbacks, with a script on the real programs.

- **How it showed.** After `history` was shortened, a rollback deleted 4,000 of a live release's 5,000 rows.
- **Cause.** The fix of [169](169-good-rollback-is-refused.md) moved the time after it had been checked.
- **Fix.** It is checked afterwards.
- **Test.** `TestARollbackFindsARestorePointOfTheLongerHistoryThatWasKept`.
- **Cost.** None.
