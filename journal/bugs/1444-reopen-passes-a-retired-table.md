# `reopen` passed a table with `retired: true` that the origin had lost

- **Who found it.** A model that tested the operator's tools.
- **How it showed.** The table was loaded after the backup, and then retired. `reopen` exited 0, and a host went from 1,000 rows to "not found" for all.
- **Cause.** `reopen` skipped such a table, since it takes no salvage. But hosts serve it until it is dropped, and a dropped one has no receipt to check.
- **Fix.** It is spared only if the backup has its first load, or has rows of it where it had none on record. Otherwise it is judged like any other. To salvage it, take `retired` out of the files for the while.
- **My first fix** judged every retired table, which `TestReopenGoesByTheLastCompletionAndSparesRetiredTables` rightly refused: no salvage can prove a later completion of one.
- **Test.** `TestReopenChecksATableThatIsRetiredAndStillServed` got no refusal for that table without the fix.
