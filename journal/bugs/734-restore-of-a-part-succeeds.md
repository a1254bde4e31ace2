# A restore from the middle of a first load succeeded, while hosts refused the table

**Fixed.** The author of [receipts](../receipts.md) had noticed it.

- **How it showed.** An export or a salvage from during a table's first load was imported into a new cluster. The import printed a note, and ended with status 0.
- **Fix.** It fails once it has loaded its rows, as in [702](702-restore-leaves-the-wrong-release-live.md), unless the table's release is live nowhere.
- **Tests.** `TestAClusterThatWasLoadedFromAnExportBesideAnImportCanBeRolledBack` and `TestASalvageOfAnUnfinishedFirstImportIsNotWholeInANewCluster` now require that, and failed first.
