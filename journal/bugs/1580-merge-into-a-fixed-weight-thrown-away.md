# 1580: A merge into a fixed weight was thrown away

**Fixed.** A model that tested the sharing of `fixed` found it. That change had caused it: `4783cbfe` scores rightly.

**How it showed.** A LoRA layer's frozen base was listed in `fixed`, and its adapter was the tower. The `Ranker` scored as if there were no adapter, off by 20, and raised nothing.

**Cause.** A fixed weight is shared unless `eval()` rewrites it. That was tried once, on the untrained model. LoRA's adapter starts as zeros, so its merge changed nothing then. Each later copy merged the trained adapter, and then got the listed tensor back.

**Fix.** It is tried again for each new set of weights. Filling the trial's towers with random numbers would have needed only one try, but that is a guess at what a merge depends on.

**Cost.** A load makes two more passing copies of the tensors of modules that have their own `train` method, if one of those tensors is fixed.

**Test.** `test_a_listed_weight_gets_a_merge_that_changed_nothing_in_the_untrained_model` scored without the adapter before the fix.
