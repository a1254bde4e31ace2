# `mark` raised on each TorchRec rank that had no part of the table

**Found by.** A tester of the Python client, with two ranks.

**How it showed.** All ranks ran the same code. On rank 1, `mirror.mark` of the tower, of a copied table or of one that rank 0 held raised `unknown table`, which ended the job.

**Cause.** The name was looked up only among what that rank publishes.

**Fix.** `mark` does nothing for a table that `attach` was given and that only other ranks publish. Any other name is still an error.

**Test.** `test_any_rank_may_mark_a_table_and_a_step_raises_once_one_has_moved`.

**Cost.** None.
