# `reopen` holds a live release only to its first completion

**Fixed.**

**Found by.** A model that tried to break the fixes of releases and restores.

**How it showed.** A table that a second `complete` had covered was served with 0 of 500 rows.

**Cause.** The fix of [108](108-reopen-serves-half-a-release.md) used the last completion only for releases that are live nowhere, and removed the check that had caught this.

**Fix.** The last completion counts for all.

**Test.** `TestReopenGoesByTheLastCompletionAndSparesRetiredTables`.

**Cost.** If those rows had not crossed, the live release needs `--force`, and then `complete`.
