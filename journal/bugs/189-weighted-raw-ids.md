# With raw ids, the stand-in applies weights that the trainer ignores

**Fixed.** Found by a model that tested the adapters. All 128 scores were off.

**Cause.** TorchRec's sharded managed collisions drop the features' weights.

**Fix.** `attach` refuses the combination.

**Test.** `test_a_sharded_collection_is_served_as_it_was_trained_or_is_refused[weights]`.

**Cost.** None.
