# A Ranker keeps a tower that it reaches by a computed name or a later global

**Fixed in part.** Found by a model that tested the limits which the manual admitted. Versions moved on, and scores did not.

**Cause.** The search for ways back to the original runs once, and cannot follow computed names.

**Fix.** The original's layers get dicts of parameters and buffers that raise inside a call of their Ranker. Running a layer and reading its weight both go through those. For a global that holds a bare weight or a view, the search runs again at the first call, and takes code that names `globals` to reach every such tensor. It runs again before a call if such a weight has gained or lost a reference or a view, up to eight times, and with refreshes for 1% of the time.

A forward hook came first: it missed plain reads, and broke `torch.jit.script`. Giving the original's tensors a subclass with `__torch_function__` was built next. Compiling the original then failed inside AOTAutograd, and so did `nn.Parameter(weight)`. A `TorchFunctionMode` would slow every call.

**Test.** `test_a_call_that_reaches_the_original_raises`, `test_a_weight_that_a_later_global_holds_raises`, `test_a_weight_that_a_global_gets_after_a_call_raises`, `test_a_list_of_old_weights_that_a_global_gets_raises`.

**Cost.** The first call searches the model once more. While the program keeps the original, each call counts references: 3 µs for 10 tensors and 18 µs for 100, by `timeit` on a busy machine.

**Then.** Searching for the memory of replaced copies too was built, and found a weight that a call had cached in a global. But it refused a sound model that only keeps a list of the weights that it has used, so it was not kept.
[Tracing calls while a replaced weight is held](../replaced-weights.md) tells the two apart, and has replaced the repeated searches. `test_a_weight_that_a_call_has_cached_in_a_global_raises_once_it_is_replaced` passes.

**Later calls.** A result that a later call than the first put in a global was still missed. [A call is now traced from where it takes a weight](../tracing-from-a-taking.md), and `test_a_result_that_a_later_call_caches_outside_the_model_raises` passes.

**Compiled calls, and results mixed with other tensors.** [A cache is now judged where it is read](../caches-outside-the-model.md), however it was made. `test_a_result_that_a_later_compiled_call_caches_outside_the_model_raises` passes.

**Numbers.** A cache that is no tensor is now [judged where it is written](../caches-outside-the-model.md#numbers), and `test_a_cache_outside_the_model_that_is_no_tensor_raises` passes.

**What remains.** `test_a_cache_of_numbers_that_come_from_an_input_too_raises` and `test_a_cache_of_numbers_that_an_untraced_call_has_filled_raises` are expected to fail. That entry says why, and names the search's other limits.
