# A delete that only an export knew of was not made again

**How it showed.** A region stopped, 100 rows were added, and the origin was backed up. Then 50 of them were deleted, and it was exported. After a restore the region's folders were salvaged with the export.
`import` and `redelete` both exited 0, with no row in doubt or unknown, and the 50 rows stayed.

**Found by** a tester, who read the code.

**Cause.** An export has no tombstones. The salvage made them only for rows that its folders had, and gave only the folders' position, from before those rows.

**Fix.** The salvage says that it has every change up to the export's first version of each table and partition, so `redelete` offers the rows that it lacks. Its position is the export's, if that is further on and all its files are of one history.

**Test.** `TestRedeleteTakesARowThatOnlyAnExportKnowsToBeDeleted`.

**Cost.** `import` and `redelete` list the origin's ids for any salvage that has an export.

**Later.** Such a delete was [still missed](deletes-that-an-export-still-misses.md) in a partition of which no folder was given, or if both it and the backup were made between the first and the last file of that table's partition.
