# A replaced embedding went unseen in a model that is trained through a method

**Fixed.** Found by a model that tested the fixes to the adapters and imports. The mirror closed with no error while every row differed.

**Cause.** Parents were learnt only from calls of the model.

**Fix.** That of [190](190-replaced-embedding.md), which needs no call. A sharded mirror has it for its towers too.

**Test.** `test_a_module_that_the_model_has_replaced_raises`.

**Cost.** None.
