# An export succeeded without a table, or over damaged files

**How it showed.** An origin node that had been out of touch while a table was added was the first to answer an export, which then wrote a manifest without that table.
And an export that was run again kept whatever files it found: damage showed only at the import, or never, if it was in the place where a file says that the next begins.

**Cause.** Rows were read from confirmed leaders, but the list of tables came from any node's `Describe`. An inherited file's checksums were not read, and its header had none.

**Fix.** The list comes from `TableService.ListTables`, which the leader of group 0 answers after it has confirmed that it leads. No group takes a row of a table that group 0 has not recorded.
Each file's header has a checksum. An export reads the files that it finds through, and writes a table's partition again from the first file that is missing or damaged.

**Tests.** `TestAnExportHasATableThatTheQuickestOriginNodeHasNotHeardOf`, which is a race; `TestAnExportDoesNotTakeItsTablesFromADescription`, which is not;
and `TestAnExportThatGoesOnOverADamagedFileIsWhole`, which flips a bit in each byte of a file.

**Cost.** An export needs a leader of group 0 that runs this release. One that is run again reads all that it had written, and does not go on from an earlier release's files.

**Found by** the review that made the list of known bugs.
