# 2111: A `Ranker` refuses a batch in which its model has cast a feature

**Open.** An outage. A model that tested the clients found it.

**How it shows.** `forward` does `batch["w"] = batch["w"].float()`, fills in a default, or keeps a recurrent state in its argument. If that batch is scored again after new weights, the call raises `ValueError`.

**Cause.** `_note_left` takes every new floating-point tensor in an argument for a result of the weights, since it may be a cache.

**Fix.** None was made. The finder proposed to go by the trace. But most calls are not traced, and a trace gives an input the same origin as an input times a cache of the model's, so that would trade this refusal for a wrong answer. Comparing values would find only casts, and would make each such call wait for its GPU.

**Test.** `test_a_batch_in_which_the_model_has_cast_a_feature_may_be_scored_after_a_refresh` is expected to fail.
