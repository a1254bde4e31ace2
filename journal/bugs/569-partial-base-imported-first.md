# A new cluster that imports a partial `base` before it creates a release takes it for whole

**Fixed.** Found by a model that tested the fix of 554, with a script on the real programs.

- **Cause.** With no other release, `base` counts as needing no completion.
- **To try.** Have an export record whether each release was live. There was no time.
- **Test.** `TestAPartialFirstReleaseIsNotWholeForBeingImportedBeforeTheOthersExist` was expected to fail.

**Since then.** With [receipts](../receipts.md), the import of an export that was not whole leaves its tables open in any cluster. The test passes.
