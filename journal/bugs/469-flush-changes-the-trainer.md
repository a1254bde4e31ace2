# A flush in eval mode changed the trainer's model

**Fixed.** Found by a model that tested the fix of 427, which caused it. A layer that notes its merges in a list kept a wrong weight for good.

**Cause.** The mirror called `train()` on a shallow copy, which shared the list.

**Fix.** The mirror calls no `train()`: see [468](468-model-merges-its-tower.md).

**Test.** `test_a_tower_is_loaded_in_the_mode_in_which_it_was_copied`.
