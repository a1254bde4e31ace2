# An export gave a receipt to a table that had never been filled

**Fixed.** Found by a model that tested [receipts](../receipts.md), by reading, and then shown on the real programs.

- **How it showed.** An export had a table that was still empty. It was imported, to restore a cluster or to undo a killed import. The table then counted as once whole, so hosts served its real first load in part.
- **Fix.** An import gives no first receipt to a table of which it has no rows. It still ends the loads whose rows it has deleted.
- **Test.** `TestAnExportOfAnEmptyTableGivesItNoReceipt`, which failed first. `audit/lifecycle` no longer expects a receipt after such an import.

`freshet release complete` still gives a receipt to an empty table. That is the operator's word, and some tables begin empty by design.
