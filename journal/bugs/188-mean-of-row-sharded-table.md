# A mean-pooled table that is sharded by row pools otherwise than its stand-in

**Fixed.** Found by a model that tested the adapters. With weights all 128 scores were off, and beside a summed table 100.

**Cause.** TorchRec then sums, and divides the whole output by lengths or by sums of weights.

**Fix.** `pooling.py` accepts such a table only in an unweighted collection that is all `row_wise`. TorchRec's code showed a third wrong case, a summed feature that two tables share, which is refused too. Copying its arithmetic would need the plan in the ranker.

**Test.** `test_a_sharded_collection_is_served_as_it_was_trained_or_is_refused[means]`.

**Cost.** Such plans need a constraint.
