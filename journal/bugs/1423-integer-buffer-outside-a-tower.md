# 1423: A persistent buffer of integers outside the towers was served untrained

**Fixed.** A model that tested the clients found it.

**How it showed.** A model kept a hash's random salt, or a map from ids to rows, in a buffer beside its tower. The ranker looked up the wrong rows, and nothing raised.

**Cause.** The `Ranker` looked only for floating-point tensors that no tower carries.

**Fix.** That of [1244](1244-frozen-layer-served-untrained.md): any persistent buffer is in a tower or in `fixed`.

**Test.** `test_a_frozen_layer_outside_the_towers_is_refused_unless_it_is_listed` demands that the error names `num_batches_tracked`.
