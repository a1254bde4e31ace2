# A sharded EmbeddingCollection has another order than its stand-in

**Fixed.** Found by a model that tested the adapters. A tower that joined `output.values()` was off by 11.

**Cause.** The check of order skipped dictionaries, which sharding groups by rank too.

**Fix.** `attach` checks them as well.

**Test.** `test_a_sharded_collection_is_served_as_it_was_trained_or_is_refused[order]`.

**Cost.** A model that reads a reordered dictionary by key needs `any_column_order=True`.
