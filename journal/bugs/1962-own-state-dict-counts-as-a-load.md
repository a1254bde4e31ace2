# 1962: Loading a tower's own statistics let it reset the live ones

**Fixed.** Lost data. A model that tested the fix of [1841](1841-restart-resets-running-statistics.md) found it.

**How it showed.** A restart called `model.load_state_dict(model.state_dict() | parameters)`, and `attach` published a `BatchNorm`'s zeros and ones. With `strict=False` in its place, it was refused.

**Cause.** Any load that had the key counted as having filled the statistics.

**Fix.** A load of the module's own tensor counts only if something has written to that since it was built, as a distributed checkpoint does.

**Test.** The four cases of `test_statistics_must_have_been_loaded_however_the_parameters_were` that load the model's own `state_dict` failed without the fix.
