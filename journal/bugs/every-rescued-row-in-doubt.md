# One publish to a rounded table kept an import from bringing back any row

**How it showed.** Only hosts were ahead of a restored origin, so the trainer went on. The import of their salvage then changed no row, in any table, and failed with every lost row in doubt.

**Found by.** The audit, in `restore-host` and `restore-relays`.

**Cause.** The fix for [a rescue over an unchanged row](rescue-over-unchanged-row.md) kept one version for the whole group: that of the last publish which might have left a row alone.

**Fix.** A group remembers the last 32,768 rows that it has left alone, and when. Such a row counts as written then. Of older ones it keeps the last version for each table.

**Test.** `TestASalvagedRowIsJudgedFromTheFork`, in the cases about own bytes and another table.

**Cost.** A copy of 8 bytes for each row that is left alone, and a new part of a group's image: 350 KB for large batches, and up to about 3 MB if every publish leaves one row alone.

**Left.** A trainer at full speed soon passes that number. The lost rows of its rounded tables are then in doubt: the import says so, and `--doubtful take` brings them back.
