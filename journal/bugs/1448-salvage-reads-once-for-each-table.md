# A salvage read all its folders once for each table

**Fixed.** Found by a model that tested the operator's tools.

**How it showed.** The same 51 MB took 0.4 s as one table, and 35 s as 200. The origin is closed meanwhile, so a large model's rescue would outlast the bound.

**Cause.** A folder's file has a whole partition, and the salvage loaded it anew for each table.

**Fix.** The salvage goes through all the tables of six partitions before the next six. It merges each partition once, and keeps it in memory meanwhile.

**Test.** `TestASalvageOfManyTablesReadsItsFoldersNoMoreThanOneOfASingleTable`.
