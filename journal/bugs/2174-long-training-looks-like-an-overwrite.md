# 2174: `attach` takes some long training for an overwrite

**Open.** A refusal of sound weights, new with the fixes of [1750](1750-reset-model-replaces-the-live-one.md) and [2020](2020-a-new-tensor-in-a-named-checkpoint.md). Their files name it as a cost, but the known issues did not. A model that [tested the changes to the adapters](../tries-against-samples-names-and-generators.md) found it.

**How it shows.** An embedding starts at a scale of 0.001, and 50 updates of 0.01 leave no likeness. 102c2244 accepted each of these, and `attach` now refuses them:

- The updates are compiled or made by hand, with no mirror, and then a plain optimizer steps once.
- A `state_dict` is taken before the updates, and saved after them.

**Cause.** In both, a sample is compared after training, where it should have been before.

**Why it stays.** The second has exactly the contents of 2020's checkpoint. The first could go by the count of writes, but updates through `.data` make none. No fix was built. The refusal loses nothing and names its remedy, whereas the bugs that these rules stop lose the live model.

**Test.** Both cases of `test_weights_may_be_trained_out_of_all_likeness` are expected to fail.
