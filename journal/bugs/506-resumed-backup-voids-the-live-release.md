# A region that returns to a resumed backup loses its live release

**Fixed.** Found by a model that tested restores, with a script on the real programs, in 6 of 8 runs.

- **Cause.** The relay handed its catalog back before it had shown that it was ahead. So the origin saw no rescue to come, and took the release back to loading.
- **Fix.** A lost completion that no override has followed waits for up to 30 s, until its relay is found ahead.
- **Test.** `TestARegionThatReturnsToAResumedBackupKeepsItsLiveRelease`. The bug is a race, so that need not fail every time without the fix.
- **Cost.** A relay that has such a catalog and is not ahead keeps it for those 30 s. With no limit it would keep it for ever.
