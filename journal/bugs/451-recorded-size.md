# The recorded size of an embedding was wrong both ways

**Fixed.** Found by a model that tested the fixes to the adapters and imports. A Ranker with the old number of hash buckets was accepted. Under a frozen tower, one with the grown vocabulary was refused.

**Cause.** Any two sizes meant growth, and the record went out only with changed weights.

**Fix.** Only growth under one mirror opens the size, and a changed record publishes its tower again.

**Test.** `test_a_vocabulary_that_has_grown_is_served`.

**Cost.** A vocabulary that grows only between runs looks like a new hash, so its rankers must leave `num_embeddings` out.
