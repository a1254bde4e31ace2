# 2100: A generator in a `Ranker`'s model starts over at each refresh

**Open.** A model that [tested the adapters](../tries-against-restarts-caches-and-held-loads.md#leads) saw it once. We repeated it on a real cluster when we checked the known issues against the journal.

**How it shows.** A model that draws from its own `torch.Generator` drew the same number in three calls, with a refresh between them.

**Cause.** Each refresh serves a new copy of the model as it was given, and so of the generator's state.

**Fix.** None was tried. Listing the generator in `fixed` shares it among the copies, and the draws then go on.

**Test.** `test_a_generator_goes_on_after_a_refresh` passes with `fixed`, and is expected to fail without it.
