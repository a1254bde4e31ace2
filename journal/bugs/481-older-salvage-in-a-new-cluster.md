# In a new cluster, `--doubtful rebase` lets an older salvage overwrite a newer

**Fixed.** Found by a model that tried to break the fixes of restores, with a script on the real programs.

- **How it showed.** 50 deleted rows came back, and 50 got older values.
- **Cause.** Another cluster's salvage was sent with no position, so the fix of [113](113-no-right-choice-for-a-salvage.md) could not compare two of them.
- **Fix.** It is sent, and is compared only with other salvages. A cluster of another shape cannot do that, and refuses `rebase`.
- **Test.** `TestANewClusterKnowsAnOlderSalvageOfTheOldOneForOlder`.
- **Cost.** A kind of entry, and a field in `RescueRequest`.
