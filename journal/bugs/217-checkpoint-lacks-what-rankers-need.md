# A checkpoint with moved columns, or without a table or a tie, is imported with exit 0

**Fixed.**

**Found by.** A model that read the documents and the journal.

**How it showed.** A tower that was trained on a sharded collection's order of columns scores otherwise in a ranker. A table that the files lack keeps its old rows.

**Cause.** The files record neither the order of columns nor what is missing.

**Fix.** The import names each table that the files lack, and refuses a tower that has lost a tie beside a live one. It refuses a tower beside a collection of several tables until the operator gives `--any-column-order`, and says how to check the order. That cannot be worked out: the shards show neither the configuration's order nor the kinds of sharding.

**Test.** `TestAnImportNamesAllThatItLeavesOut`, `test_a_checkpoint_whose_columns_sharding_has_moved_is_refused_or_scores_alike`.

**Cost.** Every such import needs the flag, also that of a model which was never sharded.
