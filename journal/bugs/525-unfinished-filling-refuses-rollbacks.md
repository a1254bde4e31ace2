# An import that stays on record refuses every later rollback

**Fixed.** Found by a model that tested the fix of 494, which caused it.

- **Cause.** The import of an export that ran beside another import stayed on record until `complete`, which nobody runs for a live release. So did a killed one whose table was then dropped.
- **Fix.** Such an import ends its record if its release is the only live one of its model. A drop ends its table's. The refusal names the command that ends any other.
- **Tests.** `TestAClusterThatWasLoadedFromAnExportBesideAnImportCanBeRolledBack` and `TestADropEndsTheKilledImportOfItsTable`.
- **Cost.** Only a note now says that such a live release may lack rows. Status still does not show a killed import.

**Since then.** With [receipts](../receipts.md), such an import stays on record again, which 569 requires. It says so as it ends, hosts refuse the table if it was never whole, and `complete --force` closes it.
