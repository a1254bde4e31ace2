# A Ranker's original model cannot be cast by swapping its parameters

**Fixed.** Found by a model that tested the fix of 195, with a script on the real programs. Under `torch.__future__.set_swap_module_params_on_conversion(True)`, `double()` on the original's tower raised `_apply(): Couldn't swap Linear.weight`. It worked at `f3198efd`. The Ranker's scores stayed right, and a cast without that setting works.

**Cause.** The fix of 195 counts the references to the original's weights, so `OldWeights` kept a weak reference to each. `torch.utils.swap_tensors` refuses a tensor that has one.

**Fix.** It refers weakly only to layers and storages. A bare weight that outlives its layer is found by its storage. See [replaced weights](../replaced-weights.md).

**Test.** `test_the_original_can_be_cast_by_swapping_its_parameters`.
