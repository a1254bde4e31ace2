# 1762: `load_state_dict` raised inside a compiled step

**Fixed.** A model that tested [the last fix of 1592](1592-file-of-first-weights-replaces-the-model.md) found it. With `bbf1eae2` these programs work.

**How it showed.** A function under `torch.compile` loaded a `state_dict` into a module, as for a target network, and raised "Guard failed on the same frame it was created". Under `torch.func.grad` it raised "Cannot access data pointer". Importing `freshet.torch` was enough, with no mirror.

**Cause.** The compiler traced the bookkeeping of a load, which now hashes the weights. And under `grad` the copy that is hashed was a wrapper with no memory.

**Fix.** The bookkeeping is never traced, and a digest is taken outside any transform.

**Test.** Both cases of `test_a_transformed_step_may_load_a_save_that_had_no_mirror` were seen to fail without the fix.
