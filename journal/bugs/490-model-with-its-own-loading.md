# A Ranker raised for a model with its own loading

**Fixed.** Found by a model that tested the fix of 441, which caused it. A model that sizes its embedding by the checkpoint raised `KeyError`.

**Cause.** It was given its own state, which has no weights for stand-ins.

**Fix.** The load is announced to a copy, which is dropped with a warning if it raises. Such a model drops no caches in that way.

**Test.** `test_a_model_that_sizes_its_embedding_by_a_checkpoint_is_served`.
