# An export of a moment in the first import counts as whole

**Open.** Found by a model that tried to break the fixes of restores, with a script on the real programs.

- **How it showed.** Its import deleted 65,536 of 120,000 rows.
- **Cause.** A cluster with one release keeps no record of when its first import ended.
- **Fix.** None yet. It needs that record, as base's `Filled`. But any record of a release makes clients, relays and status treat the cluster as one with releases, so it needs a place of its own in the catalog.
- **Test.** `TestAnExportOfAMomentInTheFirstImportDeletesNothingUnasked` is expected to fail.
- **Cost.** None.
