# A mirror raised when an evaluator let go of the model

**Fixed.** Found by a model that tested the fix of 431, which caused it. Publishing ended though the model trained on.

**Cause.** Any parent counted as the model.

**Fix.** A module that has let go of the whole model is forgotten at its next gradient, and raises only if a step comes first.

**Test.** `test_a_module_around_the_model_may_let_go_of_it_only_if_it_is_trained_on`.
