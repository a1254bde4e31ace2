# 1032: A `Ranker` takes a metric that its model reads back for a cache

**Open.** A false refusal, found by a model that tested the rule.

**Symptom.** A call takes a learned scale with `item()`, and then adds its latency to a global list whose length it checks, or updates a global maximum. After a refresh, calls raise until that number has gone.

**Cause.** [The rule](../caches-outside-the-model.md#numbers) gives the weights every float that such a call leaves, since nothing records Python's arithmetic. A cache of `math.exp(scale)` looks the same.

**Test.** `test_a_metric_that_is_read_back_after_a_weight_was_taken_is_served` is expected to fail.
