# 1245: Changes in place to a tensor in `fixed` were never served

**Fixed.** A model that tested the adapters found it.

**How it showed.** A ranker masked ten items that had sold out, in a tensor that it had listed in `fixed`, and none was masked. It took a model with a `train` method of its own, a plain attribute, or a listed module's non-persistent buffer.

**Cause.** `fixed` only excused a tensor from checks. It was shared by luck, when no other rule happened to copy it.

**Fix.** Every copy is made with the listed objects already in the memo of `deepcopy`, so they may be of any kind. That also gives a remedy for a lock, which could not be copied, and for a large vocabulary, which was copied and searched at each refresh.

Three things were harder than that.

- **A change of mode writes to tensors.** LoRA's `eval()` adds to a weight, so a copy that is not serving yet must change its mode on tensors of its own. Afterwards we point those at the listed tensors' memory, which also takes care of other names for them.
- **Our first try then changed the user's own model.** It was in training mode, and `ranker.eval()` merged into the memory that they shared. `test_what_eval_does_to_weights_is_done_once_to_each` caught that. So a trial finds the tensors that `eval()` rewrites, and those stay unshared.
- **We do not share a listed module itself,** though that would be simpler. A frozen encoder that keeps item vectors in `self` must now be listed ([1244](1244-frozen-layer-served-untrained.md)), and sharing it would bring back [1243](1243-cached-rows-outlive-the-bound.md). Its flags would also flip under running calls.

**Tests.** `test_a_change_in_place_to_what_is_listed_is_served_at_once` has 24 cases, of which most got the old values before the fix. `test_any_listed_object_is_shared` raised.
