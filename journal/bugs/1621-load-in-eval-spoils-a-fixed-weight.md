# 1621: A load in eval mode spoiled a fixed weight

**Fixed.** A model that tested [the fix of 1580](1580-merge-into-a-fixed-weight-thrown-away.md) found it. `4783cbfe` has it too.

**How it showed.** A LoRA layer's base was listed in `fixed`, and its adapter was the tower. The trainer published once while it was in eval mode. Scores were off by 10 to 20, with no error, and stayed so after later publishes in training mode.

**Cause.** Such weights are loaded with the model in eval mode. That merged the old adapter into the base, and afterwards took the new one out. A base inside the tower is overwritten in between, but a fixed one is not.

**Fix.** A load puts back any fixed tensor that it has changed. Switching only the tower's own modules would be wrong where the base is in another tower.

**Cost.** One more passing copy, in each load, of the fixed tensors of modules that have their own `train` method.

**Test.** `test_an_adapter_that_was_published_in_eval_mode_is_merged_into_a_listed_weight` got other scores before the fix.
