# A running import is struck out by another writer's

**Fixed.** Found by a model that checked a record of requests, with a script on the real programs. A release went live while the first import still wrote over the second's rows.

- **Cause.** An import of the same path and ids ended the record of an earlier one. That is sound only if it has fenced the earlier one.
- **Fix.** The record's name has the writer too.
- **Test.** `TestAnInterruptedImportKeepsItsReleaseFromGoingLive`.
- **Cost.** An import that is finished as another writer, or across the upgrade, needs `complete --force`.
