# An export from the middle of an import can be completed in a new cluster

**Fixed.** Found by a model that read the fixes of releases and restores.

- **How it showed.** The export was imported, and `complete` passed with a part of the release.
- **Cause.** Its own import had finished, and the export did not say that the first had not.
- **Fix.** The export records that, and its import then stays on record as unfinished.
- **Test.** `TestAnExportFromDuringAnImportLeavesThatImportUnfinished`.
- **Cost.** After the rest is imported, `complete` needs `--force`.
