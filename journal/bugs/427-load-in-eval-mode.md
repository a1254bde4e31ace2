# A Ranker loaded weights into a model that had had its eval()

**Fixed.** Found by a model that tested the fixes to the adapters and imports. A LoRA layer that merges in `eval()` scored far off, and a late `eval()` merged again at each refresh.

**Cause.** The template was in eval mode, and shared its tensors with the copies that served.

**Fix.** Weights are loaded in the mode in which they were copied, which [a tag](468-model-merges-its-tower.md) gives. A Ranker keeps its template in training mode, and `load_dense` restores its module's mode afterwards. A copy has its own tensors wherever a change of mode may write.

**Test.** `test_what_eval_does_to_weights_is_done_once_to_each`.

**Cost.** Modules with their own `train` or `eval` are cloned at each refresh.
