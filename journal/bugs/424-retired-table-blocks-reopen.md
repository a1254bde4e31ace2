# A retired table of the live release blocks `reopen`

**Fixed.**

**Found by.** A model that tried to break the fixes of releases and restores.

**How it showed.** `reopen` refused after a whole rescue.

**Cause.** The fix of [108](108-reopen-serves-half-a-release.md) wanted a salvage of every table, and a retired one takes none.

**Fix.** Retired tables do not count.

**Test.** `TestReopenGoesByTheLastCompletionAndSparesRetiredTables`.
