# A mirror follows an embedding that the model has replaced

**Fixed in part.** Found by a model that tested the adapters. The block succeeded while all 150 rows differed.

**Cause.** Nothing leads from a module to its parent.

**Fix.** `Holders` learns the model from its forward passes, and each safe moment checks that it still holds the mirrored modules. Open: a module that is replaced before the second training forward pass. Finding parents at `attach` would take a search of the heap.

**Test.** `test_a_module_that_the_model_has_replaced_raises`, whose case of 0 steps is an expected failure.

**Cost.** A few reads of attributes at each safe moment.
