# An import from the same path strikes out an unfinished one

**Fixed.** Found by a model that read the fixes of releases and restores.

- **How it showed.** An import was killed, and other rows were imported from the same path. `complete` then passed.
- **Cause.** The record of an import had only its path, which two machines may share.
- **Fix.** Its name also has a sum of its ids. An import of the same ids replaces every row, and so may rightly end it.
- **Test.** `TestAnInterruptedImportKeepsItsReleaseFromGoingLive`.
- **Cost.** An import that is finished with other `--table` flags needs `complete --force`.
