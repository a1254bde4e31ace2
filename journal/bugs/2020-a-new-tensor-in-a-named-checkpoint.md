# 2020: A new tensor in a named checkpoint replaced the live rows

**Fixed in part.** Lost data, which `4783cbfe` refused. A model that tested the adapters found it.

**How it showed.** A restart with a larger vocabulary put the model's own tensor into the checkpoint, for each key whose shape differed, and loaded that. `attach` published random values over all 500 trained rows.

**Cause.** The run's name is in the dict's `_metadata`, which outlasts any assignment, and went to whatever tensor was under the key.

**Fix.** A `state_dict` that names a run also has [a sample](../../python/src/freshet/torch/samples.py) of each parameter. A load gives no name to one that is unlike its sample, in the rows that both have. Refusing an alias of the module's own weight would stop a program that copies the trained rows into it first.

**Cost.** Up to 22 kB in a checkpoint for each parameter. A `state_dict` that is taken once, and saved after its tensors have been trained out of all likeness, needs `other_run="replace"`.

**Left.** As in [1750](1750-reset-model-replaces-the-live-one.md), small parameters are not judged, nor are those with other columns. A checkpoint that was saved with no mirror has no samples, since such a save reads no weights.

**Tests.** The six cases of `test_a_new_tensor_gets_no_name_from_the_checkpoint_that_it_is_put_in` failed without the fix. `test_a_checkpoint_that_names_no_run_joins_the_clusters` compared all the `_metadata` of two checkpoints. It now compares their names, and asks that they have some.
`test_a_new_tensor_gets_no_name_from_a_checkpoint_between_two_mirrors` is expected to fail.
