# A Ranker keeps a tower that it reaches by a computed name or a later global

**Fixed in part.** Found by a model that tested the limits which the manual admitted. Versions moved on, and scores did not.

**Cause.** The search for ways back to the original runs once, and cannot follow computed names.

**Fix.** The original's layers get dicts of parameters and buffers that raise inside a call of their Ranker. Running a layer and reading its weight both go through those. For a global that holds a bare weight or a view, the search runs again at the first call, and takes code that names `globals` to reach every such tensor. One that is set after the first call is not seen.

A forward hook came first: it missed plain reads, and broke `torch.jit.script`. Giving the original's tensors a subclass with `__torch_function__` was built next. Compiling the original then failed inside AOTAutograd, and so did `nn.Parameter(weight)`. A `TorchFunctionMode` would slow every call.

**Test.** `test_a_call_that_reaches_the_original_raises`, `test_a_weight_that_a_later_global_holds_raises`.

**Cost.** The first call searches the model once more.

`test_a_weight_that_a_global_gets_after_a_call_raises` is expected to fail for what is left.
