# A rescue brought back the receipt of a dropped table

**Fixed.** A model found it with `audit/run . lifecycle --seed 101077`. The code was as old as receipts. No row was wrong, but a guard was missing.

**How it showed.** A table had a receipt when the origin was backed up, and was then dropped. The origin was restored and rescued, and `freshet redelete` emptied the table again. It counted as whole all the same.
So a rollback to a moment when plain publishes were refilling it deleted the later rows, and did not ask for `--force`.

**Cause.** A drop deletes the table's receipt. The origin took from a lost catalog only the receipts that it has, and so learnt nothing from one that it lacks.

**The rule.** If a lost catalog has no receipt where the catalog that both share had one, the origin's is no longer issued. Its points stay, so `freshet reopen` proves as much as before.
If the operator does not repeat the deletes, the table keeps the backup's rows with no receipt, which costs only a `--force`. A region that returns after `freshet reopen` changes nothing: the drop was lost for good, and the receipt is true.

**Test.** `TestARescueBringsBackNoReceiptOfADroppedTable` failed first.
