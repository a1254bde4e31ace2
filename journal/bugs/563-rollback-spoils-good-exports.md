# The record of a live rollback makes good exports count as partial

**Fixed.** Found by a model that tested the fix of 556, with a script on the real programs. That fix caused it.

- **Cause.** Any unfinished load marked an export, even one of an earlier moment.
- **Fix.** A running rollback counts only by its versions. One that a rescue cut short still counts, and `reopen` names the remedy.
- **Test.** `TestTheCatalogHasTheRollbackOfALiveReleaseWhileItRuns`. None covers that message.
