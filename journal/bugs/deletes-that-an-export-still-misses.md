# Some deletes that only an export knew of were not made again

**How it showed.** An export was salvaged with a region's folders, and merged into a restored origin. `import` and `redelete` both exited 0, with no row in doubt or unknown, and rows stayed that the export knew to be deleted. There were two ways:

1. No folder had the row's partition, so the salvage needed `--partial`. Of 50 deleted rows, 45 stayed.
2. The row was written, backed up and deleted after the export made the first file of its table's partition, and before it made the file that would have had the row. 19 such rows stayed. An export that is interrupted and goes on later leaves much time for that.

**Found by** reading [the fix of the plainer case](delete-that-only-an-export-knows.md). A tester then showed both on real processes.

**Cause.** In the first, a salvage gave no position for a partition of which it had no folder, and `redelete` offers no absent row without one.
In the second, a salvage had one version for each table and partition up to which a row that it lacks was deleted. That was its first file's, and the origin's row was newer.

**Fix.**

1. Where there is no folder, the position is the export's own. It is as good as a region's if all of the partition's files are of one history, so the salvage now refuses an export unless their terms show that.
   A file whose pages were read on both sides of a restore records no terms. An export does not say which override it has followed, but the origin uses that only to take rows out of doubt.
2. An exported file records the version of each of its pages, and the salvage keeps those in a file `*.exported`. `redelete` offers each absent row as of its own page.
   An older salvage adds no row unasked that is older than the export's last page.

An earlier release's file has only a first and a last version. If the origin's backup is from between them, nothing says whether a row that the file lacks was deleted, or added after its page was read.
`redelete` keeps those rows, says so, and fails unless it is given `--doubtful keep`.

**Tests.** `TestRedeleteTakesAnExportsDeleteInAPartitionThatNoFolderHas`, `TestRedeleteTakesADeleteThatWasMadeBetweenAnExportsFiles` and `TestRedeleteTakesADeleteThatWasMadeBetweenAnExportsPages` on real processes.
Also `TestAnExportGivesAPositionOnlyIfItsFilesAreOfOneHistory`, and those in `snapshot/exported_test.go`.

**Cost.** About 35 bytes of header for each page of an export that is made while a trainer runs, and one more small file for each table and partition of a salvage that has an export. An earlier release ignores both.
An export that went on after a restore, or that has no terms, can no longer be salvaged.
