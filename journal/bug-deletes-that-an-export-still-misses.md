# Some deletes that only an export knows of are not made again

**Open.** An export is salvaged with a region's folders, and merged into a restored origin. `import` and `redelete` both exit 0, with no row in doubt or unknown, and rows stay that the export knows to be deleted. There are two ways:

1. No folder has the row's partition, so the salvage needed `--partial`. Of 50 deleted rows, 45 stayed.
2. The row was written, backed up and deleted after the export made the first file of its table's partition, and before it made the file that would have had the row. 19 such rows stayed. An export that is interrupted and goes on later leaves much time for that.

**Found by** reading [the fix of the plainer case](bug-delete-that-only-an-export-knows.md). A tester then showed both on real processes.

**Cause.** In the first, a salvage gives no position for a partition of which it has no folder, and `redelete` offers no absent row without one.
In the second, a salvage has one version for each table and partition up to which a row that it lacks was deleted. That is its first file's, and the origin's row is newer.

**Tests,** expected to fail: `TestRedeleteTakesAnExportsDeleteInAPartitionThatNoFolderHas` and `TestRedeleteTakesADeleteThatWasMadeBetweenAnExportsFiles`.

**Tried.** The first test passes if `exportedPosition` gives the export's own position where there is no folder. That was not kept: it also has `import` overwrite rows that are now in doubt,
an export does not record the override that it followed, and with no folder nothing checks its history. There was no time to show that it is safe.
The second needs a version for each file's range of keys, which is a new file in a salvage. That has not been tried.

**Until then,** have the trainer delete such rows again.
