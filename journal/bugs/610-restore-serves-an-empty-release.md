# An export that is restored into a new cluster answers "not found"

**Fixed.** Found by a model that used the product as an operator, with a script on the real programs.

- **How it showed.** The export was made after `base` had been retired. Its import filled `v2`, and the new cluster went on serving its empty `base`, under "All is well". If `base` had been kept, the cluster served the old model. The import only warned.
- **Fix.** The manifest records the live releases. An import into a new cluster completes and promotes them, and waits until they are live, or fails.
- **What counts as new.** The export is another cluster's, and either the live release has no rows after the import, or the import has brought its rows too and the export's release is still loading here.
  So an import that takes rows back still moves no region, and neither does one that only adds a release to a cluster in use.
- **Tests.** `TestARestoreIntoANewClusterServesTheReleaseThatWasLive` and `TestWhichSwitchesFollowAnImportIntoAnotherCluster`.

| option | outcome |
|---|---|
| Only fail, and print the commands | Not built. Scripts that import, complete and promote, as the documents said, would stop at the import. |
| Switch after any import of another cluster's export | Not built. Copying a release from a staging cluster would switch production. |
| Complete, and then promote | Not built. After an interruption between the two, the release would look as if an operator had chosen not to promote it. |

An older export does not say which release was live. If the live one is empty and the export has just one other, that is served, and with several the import fails after publishing all rows.
If such an export has rows of `base` too, two clusters that served different releases wrote the same files, so the import cannot choose. It [fails](702-restore-leaves-the-wrong-release-live.md) then, as that of a salvage does.
