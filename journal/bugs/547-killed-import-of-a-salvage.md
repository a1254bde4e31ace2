# An interrupted import of a salvage is not recorded

**Fixed.** Found by a model that tested rescues, with a script on the real programs. In a new cluster, the release went live without 28% of its rows.

- **Cause.** Only an import that opened a writer was recorded.
- **Fix.** That of another cluster's salvage is too.
- **Test.** `TestAKilledImportOfASalvageHoldsANewClustersReleaseBack`.
- **Cost.** None.
