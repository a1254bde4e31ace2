# 1586: Rankers moved from an imported release to one with an extra table

**Fixed for tables whose ids start at 0.** A model that tested [the fix of 1429](1429-ranker-serves-an-extra-table.md) found it. It is older than that fix.

**How it showed.** The configuration listed an empty table that only the next release filled, and the live release had been imported from a checkpoint. Running rankers in Python and in C moved to the new release without reading that table. Scores were off by 16.

**Cause.** The rule compared which embeddings the two releases were trained with, and only a mirror records that.

**Fix.** If nothing is recorded of the old release, a ranker looks at ids 0 to 63 of each embedding that it does not read. It stays if only the new release has any. Refusing every unread table would stop rankers that serve a part of their model.

**What is left.** A table of raw or hashed 64-bit ids has none of those rows in either release, and still passes. A receipt cannot tell, since completing a release gives one to empty tables too. A scan could, but readers have none, and it would ask every shard.

**Tests.** `test_after_an_import_the_rows_show_whether_it_is_new` and `TestAfterAnImportATableThatBothReleasesListIsNewIfOnlyTheLaterHasRows` moved before the fix. `test_after_an_import_a_table_of_raw_ids_is_new_too` is expected to fail.
