# After an upgrade, `reopen` passed a backup that lacked a table

- **Who found it.** A model that tested restores.
- **How it showed.** The backup was from before a table's first import under `cce6a6c3`. After the upgrade it was restored, and `reopen` exited 0 with no salvage. A host went from 1,000 rows to "not found" for all.
- **Cause.** The upgrade's receipts name no point, and the lack of a point passed for a proof. A table that plain publishes had filled, and that was then loaded while it was live, had no `Needed` point either.
- **Fix.** Where a receipt has no first load behind it, `reopen` goes by the rows (`restsOnRows`). It refuses if the origin has none, unless the log has the table's last load or a salvage of the table has been imported.
  It also refuses if the backup caught the table's first import running under the older version. A region that returns after `reopen` with such a receipt has hosts refuse the table, if the origin has no rows of it.
- **Cost.** A table that was upgraded with rows and has been emptied since needs a salvage or `--force` too.
- **Tests.** Without the fix, `TestReopenRefusesABackupFromBeforeATableWithAReceiptHadRows` got no refusal for that table, and `TestALateRegionDoesNotServeAnUpgradedTableThatTheBackupLacks` found it served. No test restores a backup from within an older version's first import.
