# A call is traced from where it takes a weight

[Judging a cache where it is read](caches-outside-the-model.md) has replaced this design. Its code and tests are in `fd59194f`.

## The problem

[A `Ranker` traced its first call](replaced-weights.md), and replaced whatever that had computed from weights alone. A cache that a later call filled, such as one for each batch size, was served for good ([195](bugs/195-tower-reached-by-a-global.md)).

## The rule

A result of a weight begins with code that takes the weight from its layer. So the serving layers' dicts report that, and the rest of the call is traced, unless that place in the code is *safe*.
PyTorch's own layers are safe. Another place is safe once a traced call has shown that only operators saw the weight until one combined it with the input, with no branch, assignment or other call in between, and that no result was kept.

Microseconds for a call by `python/bench/torch_ranker.py`. Each figure is the best of three or four runs on a very busy machine, where runs differed by up to a factor of two.

| tower | before | now | if every call were traced |
|---|---|---|---|
| `Linear(4, 1)` | 10.0 | 11.2 | 73 |
| three layers, 100 inputs | 468 | 477 | 669 |
| 50 layers of 16 | 213 | 271 | 2,426 |
| three layers with `x @ self.weight` | 135 | 143 | 281 |
| the same with `weight = self.weight` | 137 | 303 | 283 |

So each weight that a call takes costs about 0.6 µs, and code that could keep one is traced at every call. A compiled call is not watched.

## Options

Only the first was measured. The others were rejected by reasoning.

- **Trace every call.** That is the last column, and it forbids compiling.
- **Trace from any taking outside PyTorch's layers.** It is simpler, but would trace for good every model with a parameter of its own.
- **Trust a place after one clean trace.** `weight = self.weight` is clean in each call but the one that fills the cache. Comparing line numbers came next, and would have trusted `x @ helper(self.weight)`. Hence the look at the instructions.
- **Trace the first call after each refresh.** It sees the cache being read, but cannot tell it from an input or a constant.
- **Hand out a subclass that carries its origin.** Subclasses had already broken AOTAutograd, and would leak into answers.
- **Count live tensors around a call.** Other threads spoil the count.

A trace that starts in the middle of a call goes below the model's own dispatch modes. Leaving `inference_mode` switches off a trace that began inside it, so the next taking switches it on again.
With more calls traced, `self.start.clone().add_(x)` would have passed for a cache, and raised when a caller passed it back. A result that input is written into is now forgotten.

## What remains

- **Compiled calls, TorchScript layers, and a weight or a cache in a plain attribute** ask no dict. A wrapper around the backend could find a graph's outputs that depend on weights alone, but `torch.compile(ranker)` gives no access to the backend. This is a known issue.
- **A result of weights and of another tensor,** such as `KEPT = self.tower(ITEMS)`. In one world it is a cache, and must be renewed. In the other it is a recurrent state, which the trainer too carries from older weights. The code, the operators and the bytes can be the same, so a rule that raises in the first refuses a right answer in the second.

## Tests

`test_a_later_call_is_traced_however_it_takes_the_weight_that_it_caches`, `test_code_that_uses_a_weight_up_is_traced_only_once`, `test_a_state_that_began_as_a_weight_may_be_passed_back_after_a_refresh`.
