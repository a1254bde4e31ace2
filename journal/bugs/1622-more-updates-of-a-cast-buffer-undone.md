# 1622: More updates of a cast buffer were undone

**Fixed.** A model that tested [the fix of 1582](1582-update-of-a-cast-buffer-undone.md) found it. With `4783cbfe` all these cases work.

**How it showed.** A program changed a fixed buffer through `ranker.model`. The next refresh undid that after `double().float()`, and in a copy or a pickle of a cast `Ranker` that had not been called yet. After a `to()` in inference mode, the write raised "Inference tensors do not track version counter".

**Cause.** After a cast and back, the template still held the listed tensor itself, which is never replaced by the shared cast. A copy's model got that cast only at its first refresh. And an inference tensor cannot be written once it has a normal tensor's data.

**Fix.** A copy that is to serve gets its own tensor wherever a cast stands in for the listed one. A copied `Ranker` shares at once. `to()` replaces an inference tensor by a normal one.

**The second fix.** The `Ranker` did not hear of `ranker.model.to(...)`, so a write after that was still undone. Taking the serving model's buffer by its name would also keep a cache under that name, and comparing types misses a cast there and back.
Now the module that holds a fixed tensor hears its own cast, whoever began it, and the `Ranker` does nothing more than take its lock. That wraps `nn.Module._apply`, since a hook on the module would be copied and pickled with it.

**Test.** `test_a_change_of_a_listed_buffer_outlasts_a_refresh_after_any_cast` lost the update, or raised, before the fix. Its last three cases were seen to fail without the second fix.
