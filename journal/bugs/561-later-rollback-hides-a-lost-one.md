# A later rollback hides one that a rescue cut short

**Fixed.** Found by a model that tested the fix of 544, with a script on the real programs.

- **Cause.** The end of any rollback ended the record.
- **Fix.** The record names its era, and only a rollback of that era ends it.
- **Test.** `TestARollbackThatWasLostHalfWayHoldsASwitchBack`.
- **Cost.** Any rollback that an override of group 0 cuts short now needs `complete --force` before a switch to its release.
