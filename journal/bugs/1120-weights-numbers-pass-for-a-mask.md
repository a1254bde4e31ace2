# 1120: A `Ranker` trusted a tensor that was built from a weight's numbers

**Fixed in part.** A wrong answer, found by reading the code for [1032](1032-metric-taken-for-a-cache.md).

**Symptom.** A model keeps `torch.full((4,), self.bias.item())`, `torch.tensor(self.weight.tolist())` or `torch.arange(n) * math.exp(self.scale.item())` in a global variable. After a refresh it went on using that tensor, with no error.

**Cause.** The case fell between [two rules](../caches-outside-the-model.md). The one for tensors trusts what a traced call has made from no other tensor, such as a mask. The one for numbers looks only for Python numbers and arrays.

**Fix.** While a call may hold Python numbers in which weights have had a part, nothing that it makes counts as made from nothing. A single flag that depends on the input too, as in a check for NaN, is left out. In inference mode, `if tensor:` was not heard at all, and now is.

**What it costs.** A model that takes such a number, and then makes a real mask and keeps it in a global variable, is refused after its first refresh. The trace is the same as for a mask whose values come from that number. Under `functools.lru_cache` or in `self` it is served, and so it is if the number has [gone straight back into an operator](1032-metric-taken-for-a-cache.md).

**What remains.** The number may come from an earlier call, by way of `self`. It then looks like any setting of the model. `test_a_cache_of_a_number_that_an_earlier_call_has_taken_raises` is expected to fail.

**Tests.** Twelve cases of `test_a_tensor_that_was_made_of_numbers_from_weights_is_no_mask` failed first. The two named `scores` were added with the fix.

**Later.** [1247](1247-caches-outside-the-model.md) has since closed the way through `self`. `test_a_cache_that_another_function_fills_raises` shows what remains.
