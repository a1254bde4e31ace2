# A checkpoint with moved columns, or without a table or a tie, is imported with exit 0

**Fixed in part.**

**Found by.** A model that read the documents and the journal.

**How it showed.** A tower that was trained on a sharded collection's order of columns scores otherwise in a ranker. A table that the files lack keeps its old rows.

**Cause.** The files record neither the order of columns nor what is missing.

**Fix.** The import names each table that the files lack, and refuses a tower that has lost a tie beside a live one. The order of columns is open, and nothing was tried: it needs the order from the operator, a record of it, and a check in the stand-in.

**Test.** `TestAnImportNamesAllThatItLeavesOut`. `test_a_checkpoint_whose_columns_sharding_has_moved_is_refused_or_scores_alike` is expected to fail.
