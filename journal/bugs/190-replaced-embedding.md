# A mirror follows an embedding that the model has replaced

**Fixed in part.** Found by a model that tested the adapters. The block succeeded while all 150 rows differed.

**Cause.** Nothing leads from a module to its parent.

**Fix.** `Holders` learns a module's parent just before that loses a child: from PyTorch's hook for registering modules, and from wrappers around the two ways to delete one. It also learns from forward passes. Each safe moment checks that the parents still hold the mirrored modules. A search of the heap at `attach` was rejected: it is slow in a large process, and blind after `gc.freeze`. A write straight into the private `_modules`, before the model has been called after a step, is not heard.

**Test.** `test_a_module_that_the_model_has_replaced_raises`.

**Cost.** A few reads of attributes at each safe moment. Moving a mirrored module to another parent is refused too.

`test_a_module_that_is_replaced_in_the_private_dict_before_any_call_raises` is expected to fail for what is left. No fix for that was built.
