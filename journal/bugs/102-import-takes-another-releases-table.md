# An import into a release takes another release's table

**Fixed.**

**Found by.** A model that tested backups and restores.

**How it showed.** `import monday --release v3 --table items` took the retired base's empty `items`, and deleted all 1,000 rows of the live `items@v3`.

**Cause.** A bare name in a checkpoint means the chosen release's table. In an export it means base's, and both were read alike.

**Fix.** An export's bare names stand for another release's only if it has rows of base alone, lists no table of that release, and the release is of the base model. Otherwise the import asks for `--rename`. Such files never delete from a complete release unasked.

**Test.** `TestAnImportTakesNoOtherReleasesTableUnasked`.
