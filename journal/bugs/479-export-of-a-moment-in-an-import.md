# An export of a moment in the middle of an import goes live in part in a new cluster

**Fixed.** Found by a model that tried to break the fixes of restores, with a script on the real programs.

- **How it showed.** The release went live with 26,281 of 60,000 rows.
- **Cause.** The fix of [463](463-export-from-the-middle-of-an-import.md) saw only an import that was still running, into a loading release.
- **Fix.** A file from before the last completion, or from during any import on record, leaves its own import unfinished too.
- **Test.** `TestAnExportOfAMomentBeforeACompletionLeavesItsImportUnfinished`.
- **Cost.** `complete` then needs `--force`.
