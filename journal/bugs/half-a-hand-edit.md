# An edit of a tower by hand, outside any step, was published half done

**Found by.** The author of the fix for [bug 5](05-load-dense.md). A tester of the clients wrote the test.

**How it showed.** A trainer changed one tensor of a tower with no optimizer, paused for over 0.1 s, and changed the next. The mirror published
the tower as it was in the pause, and the finished one in its next round. Ctrl-C in that pause left the half on the hosts for good.

**Cause.** The mirror's thread read the model itself, and took a tower that lay still for whole.

**Fix.** The thread publishes only snapshots, which the trainer takes in its own calls: in `attach`, `flush` and `mark`, and as each update begins.
One more is taken as an update ends. It is for a trainer that then idles, and counts only if the parameters are still the same when the thread comes by,
and 0.1 s later. So weights that are clipped after each step are published clipped, unless the trainer pauses before it clips them.

This entry used to say that copying only in the trainer's calls would leave unpublished all that an idle trainer did last. The snapshot at an update's end
shows that to be wrong. What is true is less: an edit that no call follows looks the same whether or not it is finished, so it must either wait or risk being half.
A tower is promised to be whole, so it waits. For an embedding's rows [the other promise was made](half-a-row-by-hand.md).

**Tests.** `test_an_edit_by_hand_that_pauses_is_not_published_half_done`, `test_an_edit_by_hand_waits_until_the_trainer_says_that_it_is_whole`. Two more guard
against its own risks: `test_an_idle_trainers_last_update_is_published_though_statistics_have_moved_since`, `test_weights_that_are_clipped_after_each_step_are_published_clipped`.

**Cost.**

- A tower that is changed outside any step, also by `load_state_dict`, is published only after the next step, `mark`, `flush` or `close`. A program that only
  loads checkpoints must now call one. If it clips weights outside a step and then idles, its last update waits too. The mirror logs a warning after a minute.
- Each update copies the tower twice on its device, and once more for each further optimizer that steps after the tower is whole. Up to three copies are alive at once.
  With a million weights, Adam and batches of 256, on one busy core, an update took 43 and 46 ms of CPU in two runs, against 41 and 40 with no mirror. Nothing was run on a GPU.
