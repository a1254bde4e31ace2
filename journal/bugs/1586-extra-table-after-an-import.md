# 1586: Rankers moved from an imported release to one with an extra table

**Fixed, unless plain publishes fill the table.** A model that tested [the fix of 1429](1429-ranker-serves-an-extra-table.md) found it. It is older than that fix.

**How it showed.** The configuration listed an empty table that only the next release filled, and the live release had been imported from a checkpoint. Running rankers in Python and in C moved to the new release without reading that table. Scores were off by 16.

**Cause.** The rule compared which embeddings the two releases were trained with, and only a mirror records that.

**Fix.** If nothing is recorded of the old release, a ranker looks at ids 0 to 63 of each embedding that it does not read. It stays if only the new release has any. Refusing every unread table would stop rankers that serve a part of their model.

**The second fix.** That missed a table of raw ids, and [a release that had been retired](1620-ranker-never-leaves-a-retired-import.md). We had said that a receipt cannot tell, since completing a release gives one to empty tables too. But a receipt also says whether an import has given its table rows.
Descriptions now carry that, as `Table.imported`. A table is new if the old release's import left it out, and a mirror or an import has filled it in the new one. The first rows still speak for plain publishes, on either side.

**Cost.** A ranker now stays if plain publishes filled an unread table in the old release, no first rows show that, and a mirror or an import fills it in the new one. It already did so after a release that a mirror had trained.

**What is left.** Nothing records plain publishes into the new release. A count of each table's rows would replace all these rules, but only the shards have it, and readers would have to ask every one. That was not tried.

**Tests.** `test_after_an_import_the_rows_show_whether_it_is_new` and `TestAfterAnImportATableThatBothReleasesListIsNewIfOnlyTheLaterHasRows` moved before the fix. `test_after_a_retired_import`, the first case of `test_after_an_import_a_table_of_raw_ids_is_new_too` and `TestATableThatOnlyTheLaterImportFilledIsNewWhateverItsIDs` were seen to fail without the second. The other case of raw ids is expected to fail.
