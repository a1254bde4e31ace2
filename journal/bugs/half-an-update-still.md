# A tower could still be published between its two optimizers

**Found by.** A tester of the fixes for [an optimizer that sits an update out](edit-after-a-skipped-step.md) and [ever new optimizers](tower-waits-for-a-flush.md). The first two cases below were new with the former. The third is older than both.

**How it showed.** The published tower had one optimizer's step and not the other's.

- The trainer called `mark` between the two steps, and a round passed before the second.
- It clipped every parameter between them, and left by `sys.exit` there. Hosts kept that tower for good.
- Both optimizers had the same parameters, and a round passed between their steps.
- A `close` in a `finally` clause followed an ordinary error between them, or inside a step.

**Cause.** The mirror guessed. It took an edit for a sign that the second optimizer had sat the update out, and counted an update as over once each parameter had had some step.
But up to the second step, a trainer that edits between two optimizers makes the same calls as one that edits after a skipped step. No guess serves both.

**Fix.** The guesses are gone. One rule is left:

1. A step opens an update. It is over once each optimizer that trains the tower has stepped, or the next update has begun, with a new gradient or a repeated step.
2. While it is open, the tower is copied only on the trainer's word: a `flush`, or a `close` or end of the block that no exception has led to.
3. Any other ending publishes the last whole tower, and [raises if the model differs from that](last-changes-left-out.md).

An optimizer that is not listed takes the place of those whose parameters it has, until one of them steps again. So no update waits for one that was replaced, or for a wrapper.
Such an optimizer is still known only from its first step, so the update of that step may be copied before it: list them all.

**Tests.** `test_a_mark_between_two_optimizers_publishes_no_half_update`, `test_sys_exit_after_clipping_between_two_optimizers_publishes_no_half_update`,
`test_a_tower_is_not_published_between_two_optimizers_with_the_same_parameters`, `test_an_update_waits_for_each_optimizer_though_all_parameters_have_had_a_step`,
`test_a_close_after_an_error_between_two_optimizers_publishes_no_half_update`. For plain use, `test_an_ordinary_loop_ends_by_sys_exit_with_all_published` and
`test_no_update_waits_for_an_optimizer_whose_place_another_has_taken`. Two tests of the guesses [were replaced](../tests-that-were-replaced.md).

**Cost.** After an update that an optimizer sat out, a `mark` waits for the next update, [a second edit](tower-frozen-by-an-open-update.md) or a `flush`, and `sys.exit` needs a `flush` before it, even after `load_state_dict`.
Listed optimizers with the same parameters that take turns, as in two phases of training, sit out each other's updates: the tower is then published one update behind.
They are now also refused, as others were, if they step inside the backward pass, or with none and out of their order.
