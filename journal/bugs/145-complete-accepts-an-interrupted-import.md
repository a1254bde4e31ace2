# `release complete` accepts an interrupted import

**Fixed.** Found by a model that tried what the documents admit, with a script on the real programs.

- **Cause.** One row in each table passed for the whole.
- **Fix.** An import is recorded in the catalog until it finishes.
- **Test.** `TestAnInterruptedImportKeepsItsReleaseFromGoingLive`.
- **Cost.** Two calls for each import, and a field in the catalog. A mirror has no end, so there `complete` is still the operator's word.
