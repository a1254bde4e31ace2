# Some salvages have no right `--doubtful`, and two can be imported in the wrong order

**Open.**

**Found by.** A model that read the documents and the journal.

**How it showed.** If a group was written to between the fork and an override, `merge` leaves out rows that only the salvaged history changed, and `take` overwrites the group's newer ones. An older salvage that follows a newer one can bring deleted rows back. The import stops and asks in each case, but no answer is right for every row.

**Cause.** An override gives all rows one version, a dropped tombstone has none, and a row does not say who wrote it.

**Test.** `TestAMergeTakesARowThatOnlyTheSalvagedHistoryChanged` is expected to fail.

No new fix was tried. [late-salvage.md](late-salvage.md) has three earlier ones.
