# `reopen` serves half a release, from a backup of the middle of its load

**Fixed.**

**Found by.** A model that tried what the manual admitted.

**How it showed.** After an override and a `reopen`, readers of the live release found 27,232 of its 60,000 rows.

**Cause.** One row of each table passed for the release.

**Fix.** `reopen` refuses until a salvage has reached the completion. See [proving-releases-after-an-override.md](../proving-releases-after-an-override.md).

**Test.** `TestABackupFromTheMiddleOfALoadIsNotReopenedAsTheRelease`.

**Cost.** After `reopen --force` the release's lookups fail until it is completed again. They used to answer "not found".
