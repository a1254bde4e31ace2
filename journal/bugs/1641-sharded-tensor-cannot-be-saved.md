# 1641: A module with a `ShardedTensor` could not be saved

**Fixed.** A crash. A model that tested [the fix of 1592](1592-file-of-first-weights-replaces-the-model.md), which caused it, found it.

**Symptom.** Once `freshet.torch` was imported, `state_dict()` raised `RuntimeError` for a module with a parameter from `shard_parameter`, though no mirror followed that module.

**Cause.** The name of each save counts the writes to the module's weights. That calls `is_inference`, and a `ShardedTensor` refuses functions that it does not know.

**Fix.** The count is read without asking the tensor's subclass.

**Test.** Without the fix, `test_a_module_with_a_sharded_tensor_can_be_saved` failed.
