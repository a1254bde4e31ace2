# `promote` accepts a release whose import was interrupted while it was live

**Fixed.** Found by a model that tried to break the fixes of releases and rollbacks, with a script on the real programs.

- **How it showed.** After a switch away and back, rankers got 27,609 rows of one checkpoint and the rest of another.
- **Cause.** An import into a release that was live everywhere was not recorded.
- **Fix.** Every import is, in a cluster that has releases.
- **Test.** `TestAnImportThatIsInterruptedWhileItsReleaseIsLiveHoldsALaterSwitchBack`.
- **Cost.** Two changes of the catalog for each such import.
