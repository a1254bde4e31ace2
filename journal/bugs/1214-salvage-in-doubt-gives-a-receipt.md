# A salvage that failed in doubt made half a table whole

**Fixed.** Found by a model that tested restores.

**How it showed.** The import of a salvage into a new cluster was killed halfway, and hosts rightly refused the table. A salvage of more folders was then imported. It left the missing rows in doubt and exited 1, but a host began to serve under 40,000 of the 60,000 rows.

**Cause.** The import ended its load whatever had become of the rows. Both salvages had the same ids, so that end also made up for the killed one.

**Fix.** `giveReceipts` is the only place where an import ends a load, and it now asks for evidence. A table with rows that await the operator's choice stays open.
A choice is enough for a table that has been served. For one that hosts have never served, the import lists the origin's ids, and gives the receipt only if none of the salvage's is missing. So `--doubtful keep` cannot make half a table whole either.

**Test.** `TestASalvageThatLeavesRowsOutMakesNoTableWhole`. Without the fix the table was whole after the import that failed.
