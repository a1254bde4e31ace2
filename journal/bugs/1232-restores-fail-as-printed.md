# Restores failed when done as the manual and the errors say

**Fixed.** Found by a model that tested restores. The last two items are leads of that model's and of one that tested releases.

| how it showed | cause | fix |
|---|---|---|
| The restore of a release that was made `--without` a table failed for good. | The printed `release create` added the table back, and an empty table cannot be completed. | The command has `--without`, and the shapes of empty tables. The import completes a release with tables that the export has as empty, if none is open. |
| Step 4 of "Go on from a backup" failed with a created release. | Only a catalog has the names of a release's tables, and a `set-aside-N` folder relied on the one in its parent. An origin's `aside-group-*` had none at all. | Each such folder gets a copy of the catalog. |
| The check of a backup with `--dry-run` failed, if a retired table had not been dropped. | The export had rows of a table that takes none. | The manifest lists retired tables. The import leaves out those that still are, and says so. |
| `export` and `import` refused `--table items@base`. | They compared it with the recorded name, `items`. | Both take either. |

A table that an export lacks may have been left out by `--table`, and then `--without` would be wrong. So a manifest now names all the tables that were in use. An older export gets `--without` only if it has the same table of the model's first release.

**Tests.** `TestABackupOfReleasesWithOtherTablesRestoresAsPrinted`, `TestAMemberThatComesBackBringsRowsOfACreatedRelease`, and the salvage of copied folders in `TestARescueOfTwoModelsKeepsEachApart`. All failed without the fixes.
