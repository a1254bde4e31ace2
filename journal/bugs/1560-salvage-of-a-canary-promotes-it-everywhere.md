# The restore of a salvage told the operator to promote a canary everywhere

**Fixed.** Found by a model that tested the changes to imports, exports and releases, with a script on the real programs.

**How it showed.** v2 was live only in europe when the origin was lost. The import of the salvage printed `freshet release promote v2 --when-ready`, and an operator who ran that moved asia to v2 too. With two created releases live, it printed that for both.

**Cause.** The printed command never named regions, though the manifest has them.

**Fix.** If several releases of the model were live, the command has a `--region` for each region that served this one, or `--region REGION` if the regions have other names now. A salvage records no live release if a newer export has one in other regions than its folders do.

**Test.** Without the fix, `TestThePrintedSwitchKeepsACanaryInItsRegions` got the command for all regions, and in `TestASalvageNamesNoLiveReleaseIfANewerExportHasItInOtherRegions` the folders' canary stood.
