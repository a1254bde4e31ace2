# A salvage that an earlier release had written was imported as the whole model

**How it showed.** After the fix for [bug 14](14-importing-a-salvage.md), importing an old salvage still deleted every row that it lacked.

**Found by.** The author of that fix.

**Cause.** That release wrote the same manifest and the same files for both. The salvage of a relay that had caught up is, byte for byte, the export of an idle origin. So they cannot be told apart.

**Fix.** Its files can be told from this release's, since they have no checksum of their header. The import refuses them until the operator gives `--others`, and says to make a salvage again. This release reads the old data folders.

**Test.** `TestASnapshotThatMayBeAnOldSalvageIsNotTakenForTheWholeModel`.

**Cost.** Rolling back to an export of an earlier release takes `--others delete`.
