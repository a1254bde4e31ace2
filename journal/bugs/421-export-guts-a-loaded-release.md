# An export from during a load cuts back a release that is loaded and not yet completed

**Fixed.**

**Found by.** A model that tried to break the fixes of releases and restores.

**How it showed.** Every command exited 0, and the release went live with 50 of 500 rows.

**Cause.** The fix of [101](101-export-during-a-load.md) looked only at complete releases.

**Fix.** Such files delete from a loading release only with `--others delete`.

**Test.** `TestAnExportFromDuringALoadDoesNotCutTheReleaseBack`.
