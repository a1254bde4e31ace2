# A guard stops an import halfway

**Fixed.**

**Found by.** A model that tested the operator's tools.

**How it showed.** One row of 30,000 was over `max_norm`. The dry run passed, and hosts were left with 19,961 new rows.

**Cause.** The import's checks knew nothing of guards.

**Fix.** It asks the origin for the limits, and checks the rows that it would publish.

**Test.** `TestARowOverAGuardStopsAnImportBeforeItBegins`.

**Cost.** If a table has guards, the files and that table's live rows are read once more.
