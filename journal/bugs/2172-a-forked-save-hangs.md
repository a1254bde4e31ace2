# 2172: A child that was forked to save a checkpoint hung

**Fixed.** A hang, new with the fix of [2020](2020-a-new-tensor-in-a-named-checkpoint.md). A model that [tested the changes to the adapters](../tries-against-samples-names-and-generators.md) found it.

**How it showed.** A trainer with two threads mirrored a convolution in `channels_last`, and forked a child to call `state_dict` and save it. The child was ended by its alarm after 10 s. At 102c2244 it finished.

**Cause.** Each save now takes a sample, which flattened the weight first. That copies all of one that is not contiguous, and a large copy waits for OpenMP's threads, which a forked child lacks.

**Fix.** Such a weight is sampled by index. That also spares its device the copy.

**Test.** `test_a_sample_is_the_same_in_any_layout_and_copies_no_whole_weight` failed without the fix. It does not fork, so the program above was run again, and finished.
