# 1430: Layers in a plain dict or list were served untrained

**Fixed.** A model that tested the clients found it.

**How it showed.** A tower kept a head for each task in a plain dict, and the trainer gave those to its optimizer. No row carried them, nothing raised, and 66 of 100 clicks were predicted, against 100.

**Cause.** Two checks each left it to the other. One walked `named_parameters`, which misses such a layer. The other looked for plain tensors, and passed over all parameters.

**Fix.** The `Ranker` refuses any layer that the model holds outside its registered modules, unless its tensors are a tower's or are listed in `fixed`.

**Test.** `test_a_layer_in_a_plain_container_is_refused_unless_it_is_listed` saw no refusal before the fix.
