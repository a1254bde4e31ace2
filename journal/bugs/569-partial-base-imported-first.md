# A new cluster that imports a partial `base` before it creates a release takes it for whole

**Open.** Found by a model that tested the fix of 554, with a script on the real programs.

- **Cause.** With no other release, `base` counts as needing no completion.
- **To try.** Have an export record whether each release was live. There was no time.
- **Test.** `TestAPartialFirstReleaseIsNotWholeForBeingImportedBeforeTheOthersExist` is expected to fail.
