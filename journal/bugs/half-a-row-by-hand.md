# An embedding's row that is edited by hand can be published half done

**Fixed** by [copying only at safe moments](../copying-at-safe-moments.md). The promise that made it impossible was given up: an edit by hand now waits for a safe moment, and so does an idle trainer's last step.

**While it was open.** No fix is possible while edits that the mirror is not told of are published unasked.
`test_a_row_that_is_edited_by_hand_in_two_moves_is_not_published_between_them` shows it.

**Found by.** The author of the fix for [bug 5](05-load-dense.md). It is what [the fix for towers](half-a-hand-edit.md) leaves.

**How it shows.** Outside any step, a trainer writes half of a row, and then the other half. The mirror publishes the row as it was between them, or even
during one of them, and the finished row in its next round or sweep. `flush` and `close` always leave the finished row.

**Why no fix is possible.** The README promises that a sweep publishes an edit of an embedding with no further call, and
`test_the_sweep_publishes_them_without_a_flush` holds it to that. Take any mirror that keeps this promise.

1. Trainer A writes half of a row, which is all that it means to do, and sleeps. The mirror publishes that row, after some time T.
2. Trainer B writes the same half, sleeps for longer than T, and writes the other half.
3. Until B wakes, the two have made the same calls and have the same weights. So the mirror publishes B's half at T too.

**Why the promise stays.** Towers gave it up, and are published only from snapshots. Embeddings are too large to copy around each step.
Without that, the mirror could read rows only while the trainer waits in a call, and so never those of an idle trainer's last steps. That is
[bug 3](03-unpublished-rows.md) again: rows that stay wrong without a limit, in place of a row that is wrong for a round.
PyTorch's count of edits is no way out, since it misses those through `weight.data`.

**Until then.** Put such an edit inside `with mirror.step():`.
