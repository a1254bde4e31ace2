# The import of another file hides that an earlier one was lost

**Fixed.** Found by a model that tested the fix of 539, with a script on the real programs.

- **Cause.** Any import of a table ended the record of its loss.
- **Fix.** Only `complete --force` does.
- **Test.** `TestAReleaseWhoseImportWasLostIsNotCompletedUnasked`.
- **Cost.** That flag is needed even once every file has been imported again.
