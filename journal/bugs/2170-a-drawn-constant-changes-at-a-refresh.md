# 2170: A constant that a `Ranker`'s model draws changed at each refresh

**Fixed in part.** Wrong answers, new with the fix of [2100](2100-generator-starts-over.md). A model that [tested the changes to the adapters](../tries-against-samples-names-and-generators.md) found it.

**How it showed.** Four models draw a constant from their own generator in a call, and keep it. At 102c2244 each gave the same constant after every refresh. With that fix each gave a new one, and raised nothing.

| the constant is | why it passed for noise | now |
|---|---|---|
| written into a NumPy array, or shuffled into a list, behind a flag | The model held the same set of objects as before. | What each object refers to is compared too. |
| returned by a method under `functools.lru_cache` | The class keeps it, and not the model. | Such a model never counts as unchanged. |
| one of two, which two calls draw | The first call drew, and so did a later one. | The later calls must add no object to the model. |

**Options.** Undoing 2100 would bring back repeated noise for every model that explores with its own generator, which seems far more common than these. Each change above only makes the verdict of noise harder to reach. Where it is not reached, the model behaves as at 102c2244, and `fixed` is the remedy.

**Cost.** Noise starts over for a model whose later calls always add something to it, such as a log. While a generator that is drawn from is undecided, each copy's first call scans the model once.

**Left.** A constant that is kept outside the model in another way, such as a global dict. After one call, nothing in the model tells that from noise. Nor are two constants told from noise if both are filled in place.

**Tests.** The cases `Filler` and `Cacher` of `test_a_constant_that_a_call_draws_is_the_same_after_a_refresh` failed without the fix, as did `test_constants_that_two_calls_draw_are_the_same_after_a_refresh`. The case `Outsider` is expected to fail.
