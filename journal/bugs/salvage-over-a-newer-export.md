# A region's older rows overwrote an export's in a new cluster

**How it showed.** The origin was lost 8 s after an export, on a full link. The steps said to import the export into a new cluster, and then the region's salvage with `--doubtful take`.
That wrote older values over 1,965 rows that had been waiting for the region, added 29 deleted rows again, and exited 0. With `keep` it would have lost the region's newer rows instead.

**Found by.** A tester of the operator's tools.

**Cause.** Neither is the newer as a whole. A new cluster's versions [say nothing of how new a row is](salvage-after-an-export.md), so the import could only take all or none.

**Fix.** Both carry the old cluster's versions, so `salvage` now merges an export as one more copy, and the new cluster is loaded once. A row that an export's file lacks counts as deleted if it is no newer than that file's first version.

**Tests.** `TestASalvageTakesTheNewerOfAnExportsRowAndARegions`, `TestAnExportIsMergedByVersion`.

**Cost.** Each file of the export is in memory while it is merged. An export of an earlier release is refused, since it may be a salvage.

**Left.** A row that was both written and deleted while its file was being exported came back, if a region had only the write.
A file now [records the version of each page](deletes-that-an-export-still-misses.md), so that is left only for an earlier release's export.
