# An export of a restored origin made a salvage drop the regions' last copies

**How it showed.** Only hosts were ahead of a restored origin, which took two publishes and was exported. A salvage of the hosts' folders with that export left out about 200 acknowledged rows, and recorded them as deleted.

**Found by.** A tester of [the merge of exports](salvage-over-a-newer-export.md), which caused it.

**Cause.** A row that an export lacks counts as deleted if it is older than the export. That holds only within one history, and an export did not record its own.

**Fix.** Each file of an export records the last 16 terms. A salvage takes it only with folders that are known to share that history.

**Test.** `TestASalvageRefusesAnExportOfARestoredOrigin`.

**Cost.** A field in `ListResponse`, and up to 600 bytes for each file, in it and in the manifest. An export of an earlier release or origin cannot be merged, nor one that is over 16 elections ahead of a folder.
