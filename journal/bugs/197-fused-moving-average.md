# One fused optimizer moves rows that no block publishes

**Fixed.** Found by a model that tested the adapters. 907 of 1,000 rows differed 30 s after the last block.

**Cause.** Every fused kernel was taken to move only its batch's rows.

**Fix.** That holds for a list of optimizers. With any other, each block marks all rows.

**Test.** `test_a_sharded_collection_is_served_as_it_was_trained_or_is_refused[optimizers]`.

**Cost.** Such tables are copied whole.
