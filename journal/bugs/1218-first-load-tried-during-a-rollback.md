# A first import that was once tried during a rollback was served in part

- **Who found it.** A model that tested loads and releases.
- **How it showed.** A rollback shut out a new table's import, which was run again afterwards. A host answered 55 to 69 lookups with between 16 and 7,979 of its 8,000 rows.
- **Cause.** A rollback opens even empty tables as served, and the refused import kept the table open. A beginning looked at the rows only of a table that nothing had open.
- **Fix.** As for [1215](1215-upgrade-calls-empty-tables-whole.md), every beginning looks, whatever has the table open. The refused import also [opens nothing now](1231-refused-import-leaves-tables-open.md).
- **Test.** `TestAnEmptyTableIsRefusedInItsFirstLoadWhateverIsOnRecord`, whose cases with a rollback found the table `Open`.
