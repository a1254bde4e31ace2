# A Ranker keeps a tower that it reaches by a computed name or a later global

**Fixed in part.** Found by a model that tested the limits which the manual admitted. Versions moved on, and scores did not.

**Cause.** The search for ways back to the original runs once, and cannot follow computed names.

**Fix.** A hook on the original's layers raises inside a call of their Ranker. It does not hear a plain read of a weight, so the search stays, and a weight that is read by a computed name is open. A `TorchFunctionMode` would hear that, but switches off the fast path of transformers; it was not tried.

**Test.** `test_a_call_that_reaches_the_original_raises`, whose case `WeightByName` is an expected failure.

**Cost.** The model that a Ranker is given gains hooks.
