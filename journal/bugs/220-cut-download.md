# One cut download ends an import from S3 halfway

**Fixed.**

**Found by.** A model that tested imports of files as other programs leave them.

**How it showed.** The import exited 1 with about 100 of 2,400 rows restored.

**Cause.** The library's retries end once the headers have come.

**Fix.** A range is fetched up to five times, under its ETag.

**Test.** `TestADownloadThatBreaksIsTriedAgain`.

A body that stalls without breaking still fails after ten minutes, and is not fetched again.
