# What a call leaves in the model outlives each refresh

**Fixed.** Found by a model that tested the adapters. A cached bias scored on, 18 off. A tensor with a graph made every refresh, and then every call, raise.

**Cause.** Each refresh copied the model that had been serving.

**Fix.** Refreshes start from a template that is never called, and that shares its parameters with the copy that serves. Modes, devices and types are carried over. A load also runs the module's own `train` and its hooks of `load_state_dict`, for a model that was warmed up.

**Test.** `test_what_a_call_leaves_in_the_model_ends_with_its_weights`, `test_a_model_that_was_warmed_up_drops_its_cache`.

**Cost.** Two deep copies for each refresh, and a second set of the towers' buffers and of plain tensors. Attributes that are set on `ranker.model` end at the next refresh.
