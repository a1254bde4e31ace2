# 1750: A model that was reset by hand replaces the live one

**Fixed in part.** Lost data. A model found it while it checked the changes to the guarantees. It is new with [proofs of descent](../proof-of-descent.md).

**How it showed.** "What nothing records" had gained a row for a named model that is reset by hand. But `4783cbfe` did tell. One program ran with each version's own package and nodes, and an embedding of 500 rows:

| before `attach`, the model was | `4783cbfe` | `bbf1eae2` |
|---|---|---|
| trained under a mirror | accepted | accepted in the tests of restarts |
| loaded from that run's checkpoint | accepted | accepted in the tests of restarts |
| either of those, and then given `reset_parameters()` | refused | **accepted** |

So a trainer that calls `model.apply(init_weights)` after its load used to be stopped, and now publishes random weights.

**Cause.** A parameter keeps its run's name through every write, so that a job may train before it attaches. The old rule also asked that the weights resemble the origin's.

**Options.** A reset makes the same writes as training by hand, so the count of writes cannot tell them apart. Only the last of these was built.

- A name holds only for the weights that it was loaded or left with. A job that trains before it attaches is then refused.
- Weights that have changed since then must also resemble the origin's. That is the guess which refused a run's own checkpoint in [1255](1255-own-checkpoint-refused.md).
- Stamp a weight's memory when it is drawn, and compare at `attach`. A move to a GPU would lose the stamp, and a vocabulary that is grown into a new tensor would wrongly have one.
- **Hear the draw.** `Tensor.normal_` and `Tensor.uniform_` are [wrapped](../../python/src/freshet/torch/draws.py) once any weight has a name, and a weight that is drawn whole loses its name at that moment. That is no guess, since such a weight descends from nothing.

**What is left.** Weights that are copied in, as by `orthogonal_` or from `torch.randn`, are filled with a constant, or are drawn in compiled code. An optimizer may end its step with the very same copy. `4783cbfe` refused these if they were large and unlike the live weights.

**Tests.** `test_a_model_that_was_reset_by_hand_is_refused` failed in all eight cases without the fix. `test_a_model_keeps_its_run_through_draws_of_some_rows_or_of_other_tensors` guards what worked before. `test_a_model_that_was_overwritten_by_hand_is_refused` is expected to fail.
