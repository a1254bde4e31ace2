# A mirror with `initial=False` gave a receipt to a part of a model

**Fixed.** Found by a model that tested [receipts](../receipts.md), by reading, and then shown on the real programs.

- **How it showed.** An import or a first publish was killed half way, or was still running. A trainer attached with `initial=False`, which publishes none of the rows that the origin lacks.
  Its end counted as all of the table, so it struck the unfinished load off. Hosts answered "not found" for the rest, and `complete` and `promote` went on. `cce6a6c3` had refused those two.
- **Fix.** A trainer that names an embedding's table as being without rows makes up for no import, rollback or rescue. If the table is in its first load, the origin refuses that trainer, and says to use `initial=True`.
- **Tests.** `test_rows_that_wait_until_they_change_end_no_first_load` and `test_rows_that_wait_until_they_change_make_up_for_no_killed_import`, which failed first.

Two other fixes lost on paper. A check in the client would take the opening by another rank for an unfinished load.
A trainer that opened nothing would let an export pass for whole while it replaces the rows that differ.

Such a trainer still ends an earlier trainer's load of a table that is being served. The two share one record, and hosts had served the table as it was.
