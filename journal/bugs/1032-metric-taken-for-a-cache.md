# 1032: A `Ranker` took a metric that its model reads back for a cache

**Fixed in part.** A false refusal, found by a model that tested the rule.

**Symptom.** A call takes a learned scale with `item()`, and then adds its latency to a global list whose length it checks, or updates a global maximum. After a refresh, calls raised until that number had gone.

**Cause.** [The rule](../caches-outside-the-model.md#numbers) gave the weights every float that such a call leaves, since nothing records Python's arithmetic.

**Fix.** A number that only goes back into operators does not count as taken, as in `x * scale.item()`, also by way of a local variable. The bytecode must show that only arithmetic instructions use it, and the trace must see each of them run an operator in that very frame. So the number has reached no object, and the metric may have any form. [operands.py](../../python/src/freshet/torch/operands.py) has it. Only traced calls pay for it.

| option, reasoned about | why not |
|---|---|
| Serve a call that takes the number again from the new weights | `CACHE.setdefault(key, weight.item())` does that, and uses the old one. |
| Serve a variable that feeds only itself, as in `len(LOG)` or `STATS.most = max(STATS.most, t)` | Another name can reach the same object. Each form of metric would need a case of its own. |
| Follow the number into calls, such as `x.clamp(max=t)` | `max(t, tensor)` runs an operator too, and returns the number. |

**What remains.** If Python computes with the number, as in `math.exp(scale.item())`, or [also takes numbers from its scores](1181-numbers-that-no-trace-heard.md), the refusal stays. A cache [looks the same](../no-rule-by-behaviour.md#a-cache-outside-the-model). The changelog has the remedy.

**Tests.** `test_a_metric_that_is_read_back_after_a_weight_was_taken_is_served` was an expected failure. It now has a case of that remainder as one. `test_a_cache_raises_though_each_call_takes_its_number_again_and_runs_an_operator` has seven programs that must still be refused.
