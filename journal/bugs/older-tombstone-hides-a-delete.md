# An older tombstone hid a delete that only an export knew of

**How it showed.** 50 rows were deleted, and a relay stopped. They were added again, backed up, and deleted again. An export was then salvaged with the relay's folder.
On the restored origin, `import` and `redelete` exited 0 with no row in doubt or unknown, and the 50 rows stayed.

**Found by** a tester, on real processes, who attacked [the fix of two like cases](deletes-that-an-export-still-misses.md).

**Cause.** The salvage had the first delete's tombstones, which the origin rightly found older than its rows. And a row with a tombstone was never offered as absent from the export.

**Fix.** It is, if the tombstone is older than the export's page (`offerAbsences` in [`snapshot/deletes.go`](../../internal/tool/snapshot/deletes.go)).
The tombstone keeps its own version. With the export's, `--doubtful take` could delete a row that the salvaged history had only lost in an override.

**Test.** `TestAnOlderTombstoneHidesNoDeleteThatOnlyAnExportKnows`, on real processes.

**Cost.** One more request for each page of the origin's that has such a row. If the origin may have added the row itself, it is now counted as `UNKNOWN TO THE SALVAGE`. No format has changed.

**Tried against it.** A tester salvaged exports with older and newer hosts' folders, of rows that were written and deleted at random in five rounds, on real processes. No row was missed. An older tombstone did still hide [a delete that was only imported](older-tombstone-hides-an-imported-delete.md).
