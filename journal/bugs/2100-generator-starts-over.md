# 2100: A generator in a `Ranker`'s model starts over at each refresh

**Fixed in part.** A model that [tested the adapters](../tries-against-restarts-caches-and-held-loads.md#leads) saw it once. We repeated it on a real cluster when we checked the known issues against the journal.

**How it shows.** A model that draws from its own `torch.Generator` drew the same number in three calls, with a refresh between them.

**Cause.** Each refresh serves a new copy of the model as it was given, and so of the generator's state.

**Fix.** The plain fix, to share every generator among the copies, would bring a worse bug. A model may draw a constant in its first call, such as a random projection, and cache it. Each refresh drops that cache, and the constant is the trainer's only because the generator starts over. Refusing every model with a generator would stop those that draw only while they are built or trained.

So a `Ranker` watches each generator, of PyTorch, NumPy or Python. It is shared for good once the calls of one copy have drawn and left nothing in the model, or once the first call of a copy has drawn and a later one has too. The copy is judged after its last call has ended, since a running call may have drawn what it has yet to store. Calls that overlap that one switch can repeat some draws, once. A model with no generator pays nothing for a call.

**What is left.** If calls both draw and leave something in the model, and no copy gets two such calls of which one is its first, the draws still repeat. A model that draws two constants from one generator, in two different calls, is taken for one that draws noise. Its constants depended on the order of its calls before, too.

**Test.** `test_a_generator_goes_on_after_a_refresh` failed without the fix in all its cases without `fixed`, and its last case is still expected to fail. `test_a_constant_that_a_call_draws_is_the_same_after_a_refresh` guards against the plain fix, and passes without any.
