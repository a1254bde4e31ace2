# A mirror follows an embedding that the model has replaced

**Fixed.** Found by a model that tested the adapters. The block succeeded while all 150 rows differed.

**Cause.** Nothing leads from a module to its parent.

**Fix.** `Holders` learns a module's parent just before that loses a child: from PyTorch's hook for registering modules, and from wrappers around the two ways to delete one. It also learns from forward passes. Each safe moment checks that the parents still hold the mirrored modules. A search of the heap at `attach` was rejected: it is slow in a large process, and blind after `gc.freeze`. A write straight into the private `_modules`, before the model has been called after a step, is not heard.

**Test.** `test_a_module_that_the_model_has_replaced_raises`.

**Cost.** A few reads of attributes at each safe moment. Moving a mirrored module to another parent is refused too.

**Second fix.** `ModuleDict.clear` was not heard either. `attach` now does search the heap once, which finds every parent however it later loses its child, and the hooks cover what `gc.freeze` hides.
A module in a plain dict has no parent. So a step also raises if its optimizer has gained parameters of the shapes of a mirrored module that has never had a gradient.
The first search used `itertools.tee`, which kept its last objects and so broke a tuple that another thread was making. An existing test caught that.

A plain variable that is given another module after some training looks like one more table that is not mirrored, and still raises nothing.

**Tests.** `test_a_module_that_is_replaced_in_the_private_dict_before_any_call_raises`, `test_a_module_that_is_replaced_in_a_container_raises`.
