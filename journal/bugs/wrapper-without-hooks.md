# A wrapper that calls no hook can be published half way through its step

**Fixed** by [copying only at safe moments](../copying-at-safe-moments.md). Nothing is read in or after an optimizer's hook, so no wrapper needs reaching, and `attach` replaces no `step`.

**While it was open.** It is fixed for a wrapper that `attach` is given. `test_a_wrappers_step_that_attach_cannot_reach_is_not_published_half_way` shows what is left:
a wrapper that `attach` is not given, and a `step` that was taken from the wrapper before `attach`, as by `step = wrapper.step`.

**How it shows.** A wrapper skips `Optimizer.__init__`, as some versions of Lookahead do, so PyTorch puts no hooks around its step. It edits the weights before or after it steps its inner optimizer.
The mirror publishes an embedding's row as it is in the middle of that edit, and the finished row in a later round or sweep. A tower is published as the inner step found or left it.

**Found by** the author of [the fix for steps inside steps](state-that-no-row-carries.md), as what that left.

**Cause.** The mirror heard only of the inner step. The rest was, to the mirror, [an edit by hand](half-a-row-by-hand.md).

**Fix.** `attach` replaces such a `step` on the wrapper's class, as PyTorch does for other optimizers, and also the function that an earlier scheduler has put on the instance (`wrappers.py`).
The mirror's thread keeps away until the wrapper's step has ended, and towers are copied at its two ends. Which steps make an update, and which rows they moved, is still told by the optimizers inside.

**Tests.** `test_a_wrapper_that_calls_no_hook_is_not_published_half_way_through_its_step`, and `python/tests/torch/test_wrappers.py`, which has schedulers, `GradScaler`, copies, compiled steps and TorchRec's wrappers.
The wrappers of accelerate and Lightning were tried once by hand.

**Cost.** The class keeps the new `step` after the mirror is closed, and then only calls the old one. A wrapper's step that skips its inner one, as while gradients accumulate, copies each tower once.
As with other optimizers, a `mark` inside the step waits for its end, and a step that raises holds publishing back until the next step or flush.

**What was considered, and not built.**

| idea | why not |
|---|---|
| Refuse such wrappers | Most edit nothing, and TorchRec's are among them. |
| Replace `step` only on the instance | Wrappers that pickle or copy their `__dict__` would take it along. |
| Treat the step as `with mirror.step():` | Of two wrappers that share a tower, the first would end the update. |
| Treat the wrapper as the optimizer | Each step would make the mirror compare all rows, even with sparse gradients. |
| Find the wrapper on the stack, from the inner step's hooks | It would reach what is left, but only edits after the inner step. Nothing is heard before that. |

**Until then.** Give `attach` the outermost wrapper, and take its `step` afterwards. Or call the step inside `with mirror.step():`.

**Tried against the fix.** `ZeroRedundancyOptimizer`, `PostLocalSGDOptimizer` and TorchRec's keyed, warm-up, clipping and combined wrappers, on one rank, with closures and inside `with mirror.step():`. Hosts got their weights with no flush.
