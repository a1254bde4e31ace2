# An import went on over the rows of a mirror with `initial=False`

**Fixed.** Found by a model that tested the fixes of [730](730-mirror-without-rows-gives-a-receipt.md) and [733](733-import-goes-on-beside-a-later-attach.md) together, on the real programs.

- **How it showed.** A trainer attached while the import of its checkpoint was paused, trained 1,000 rows, and closed with no error. The import then put all 1,000 back, and gave the table a receipt.
- **Cause.** A trainer stopped only the imports that it would make up for, and this kind makes up for none. Its flush notices only an import that has begun or ended since `attach`.
- **Fix.** Every trainer's beginning stops the imports into its tables, as the manual said. The table then stays open, and the import fails.
- **Test.** `TestATrainerWithoutInitialRowsStopsAnImportToo`, which failed first, and the mutant `lazy-trainer-stops-no-import`.
