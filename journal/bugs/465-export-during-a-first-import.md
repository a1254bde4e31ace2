# An export from during a model's first import counts as whole

**Fixed.** Found by a model that tried to break the fixes of releases and rollbacks.

- **How it showed.** Its import deleted the rows that had come later, and exited 0.
- **Cause.** A model's first release is complete from the start, so the fix of 101 passed over it.
- **Fix.** An export records that an import was on record, or that the cluster's first load was running. It then deletes only with `--others delete`. A cluster with one release keeps no record of an import that was killed or is unpaced: its export has what hosts served then, like any other.
- **Test.** `TestAnExportFromDuringAFirstImportDeletesNothingUnasked`.
- **Cost.** Going back to such an export takes a flag.
