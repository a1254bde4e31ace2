# An edit by hand, outside any step, can be published half done

**Open.** `test_an_edit_by_hand_that_pauses_is_not_published_half_done` shows it.

**Found by.** The author of the fix for [bug 5](bug-05-load-dense.md). A tester of the clients wrote the test.

**How it shows.** A trainer changes one tensor of a tower with no optimizer, pauses for over 0.1 s, and changes the next. The mirror publishes
the tower as it was in the pause, and the finished one in its next round. An embedding's rows can be copied in the middle of such an edit
with no pause at all, and are then mended by the next round or sweep. `flush` and `close` always leave the finished edit.

**Cause.** The mirror also publishes changes that it is not told of, and nothing says when one of those is over.

**What was tried.** A tower must lie still for 0.1 s, and no copy counts during `load_state_dict`. A longer wait only moves the limit, and no rule
can do without one. Take a trainer that changes one tensor and then idles, and another that changes it, idles, and changes a second. The first must be published
and the second must not, and until the idling ends they are the same. To copy only inside the trainer's own calls would end that, but would
leave unpublished, without a limit, all that an idle trainer did last. That is [bug 3](bug-03-unpublished-rows.md), which is worse.

**Until then.** Put such an edit inside `with mirror.step():`.
