# 1030: A `Ranker` served a stale cache of whole numbers

**Fixed in part.** A wrong answer, found by a model that tested the rule.

**Symptom.** A model keeps the ids of its best items in a global variable, as with `topk(...).indices.tolist()`, or keeps a NumPy array of integers or booleans that it has computed from weights. After a refresh it went on using them. The manual promised a refusal.

**Cause.** The [rule for numbers](../caches-outside-the-model.md#numbers) looked only at floats.

**Fix.** Whole numbers count too, once a call has taken an integer or an array from weights. A model that takes only a scale or a flag may still keep counters and timestamps.

**What remains.** Python has one object for each integer from -5 to 256, so a list that has only those is missed. Judging them by their place in a container was considered. It would refuse for ever a list that each call fills again with some of the same values.

A cache of any numbers is missed too if it is in an object that is only called for its effects, as in `SCALER.apply(self, x)`. That statement has the form of `HISTOGRAM.observe(x)`, and both objects read their own state. A trace could tell them apart by whether the call writes to a tensor. That was not built. `test_a_cache_in_an_object_that_is_only_called_for_its_effects_raises` is expected to fail.

**Tests.** Four new cases of `test_a_cache_of_numbers_raises_until_it_is_emptied` failed first. `test_a_cache_of_small_integers_raises` is expected to fail.

**Later.** [1247](1247-caches-outside-the-model.md) has since closed small integers and such objects. `test_a_cache_that_another_function_fills_raises` shows the flags that remain.
