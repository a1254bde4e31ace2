# A Ranker loaded weights into a model that had had its eval()

**Fixed.** Found by a model that tested the fixes to the adapters and imports. A LoRA layer that merges in `eval()` scored far off, and a late `eval()` merged again at each refresh.

**Cause.** The template was in eval mode, and shared its tensors with the copies that served.

**Fix.** A table has weights as they are in training. A mirror takes them from a replica on which it calls `train()`, a Ranker keeps its template so, and `load_dense` leaves eval mode while it loads. A copy has its own tensors wherever a change of mode may write.

**Test.** `test_what_eval_does_to_weights_is_done_once_to_each`.

**Cost.** Modules with their own `train` or `eval` are cloned at each refresh, and at each safe moment that finds them in eval mode.
