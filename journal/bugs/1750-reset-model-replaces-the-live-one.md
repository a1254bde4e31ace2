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

## A second attempt

Two rules were built. Both ask whether autograd has recorded anything since a parameter got its name. Its sequence number tells that, with no hook.

| before `attach`, a named parameter is | any change without autograd ends the name | only a change that leaves no likeness does |
|---|---|---|
| cast to bfloat16 and back | **refused** | accepted |
| averaged with other weights, half and half | **refused** | accepted |
| renormalised, clamped, or zeroed in half its rows | **refused** | accepted |
| trained until it is unlike what was loaded | accepted | accepted |
| overwritten, and then trained for a step | **accepted** | **accepted** |

The first has no guess in it, but stops ordinary programs, and no list of exceptions could cover updates by hand. Nor could it replace the heard draws, since a reset that is followed by one step would pass.

The second was kept. A load, and the end of a mirror, keep a few thousand [values](../../python/src/freshet/torch/samples.py) of each named parameter. If `attach` finds them constant, or correlated by under 0.25 with those, the name does not count. Likeness never gives a right, and long training is never judged, so neither 1241 nor 1255 comes back.

Its first version refused a cast that rounds all of a weight to one number, as bfloat16 does with a gain that has hardly been trained. So values that are all within an eighth of the old ones are no overwrite. Both cases of `test_a_cast_may_round_all_of_a_weight_to_one_number` failed without that.

**Cost.** Up to 16 KiB for each named parameter, and a small copy from its device at each load. Weights that are solved for by hand before `attach`, and come out unrelated to their checkpoint, now need `other_run="replace"`. So do rows that are put in another order.

**Tests.** `test_a_model_that_was_overwritten_by_hand_is_refused` now has ten cases, which all failed without this. `test_a_change_before_attach_is_not_taken_for_an_overwrite` has the table's first four rows. `test_a_model_that_was_overwritten_and_then_trained_is_refused` is expected to fail.

## A third attempt: one rule, or two

A sample is now also judged just before its parameter's first optimizer step, which is the last moment at which an overwrite can be told from training. It is compared by the rows that are left, so a resized table is judged too.
Then three ways to delete the heard draws were tried, on a small network that had loaded a named checkpoint. Each ran once. The last row is a step of 100 layers with no mirror, on busy cores.

| between the load and `attach` | both rules | samples alone | samples, however long it has trained | a new sample after every step |
|---|---|---|---|---|
| drawn or copied over, then a step | refused | refused | refused | refused |
| a step, then drawn anew | refused | **accepted** | refused | refused |
| a step, then copied over | **accepted** | **accepted** | refused | refused |
| a layer of 64 values is drawn anew | refused | **accepted** | **accepted** | **accepted** |
| 1,500 sound steps of Adam with weight decay | accepted | accepted | **refused** | accepted |
| ms of CPU for a step | 5.5 | 9.2 | 6.6 | **26.3** |

The first three do the same work in a step, so their times show only the noise. The third is about the rule of `4783cbfe`, and stops an ordinary job that trains and then publishes. The fourth would slow every data-parallel rank that has no mirror, and make it wait for its GPU.
So no one rule does the work of both, and both stay.

**Left.** A copy or a constant that comes after training with no mirror, or before updates that are compiled or made by hand. A parameter that such updates have made unlike its sample is refused if a plain optimizer then steps it.

**Tests.** `test_a_model_that_was_overwritten_and_then_trained_is_refused` was the expected failure. Its ten cases failed without this, as did `test_a_table_that_was_resized_and_then_reset_is_refused`. One case of `test_a_model_that_was_trained_and_then_overwritten_is_refused` is expected to fail.
