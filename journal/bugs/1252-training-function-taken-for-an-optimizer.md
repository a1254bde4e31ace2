# 1252: A function named `train_step(optimizer, ...)` stopped the mirror

**Fixed.** A model that tested the adapters found it.

**Symptom.** A plain loop called `train_step(optimizer, model, batch)`, and its second batch raised "Adam runs the model inside its step". So did the `train_step` of any class with a `param_groups` method. With a block inside the function, nothing was published.

**Cause.** The mirror looks up the stack for an optimizer that is running the model. It took any function for one whose name had "step" in it, and whose first argument had a `param_groups`.

**Fix.** The function must be a method of that object's class, or be patched in as its `step`. An object that is no `Optimizer` counts only if it has a `step`, and its `param_groups` is no method.

**Test.** `test_a_function_that_trains_is_no_optimizers_step`. Without the fix, its three cases with no block raised that error. The cases with a block were not run without it.
