# A rescue forgets the running rollback of a release that was live everywhere

**Fixed.** Found by a model that tested the fix of 544, with a script on the real programs. The regions had been switched away during the rollback.

- **Cause.** The catalog was not told of such a rollback.
- **Fix.** It is told of every one.
- **Test.** `TestTheCatalogHasTheRollbackOfALiveReleaseWhileItRuns`.
- **Cost.** In a cluster with releases, a rollback's first row waits until every group has logged that catalog.
