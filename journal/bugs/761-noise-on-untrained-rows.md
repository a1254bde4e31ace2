# Noise on rows that no step had trained was published

**Fixed.** [The search for edits](../undeclared-edits.md) compared only the rows of a step's gradient. A write through NumPy or an old `.data` to another row went out with the sweep, or with the whole table under momentum.

**The rule.** A pass copies a row only as steps and declared edits have left it. Each row has a checksum, which a step renews for the rows that it has moved. Every copy at a pass is checked against it ([row_sums.py](../../python/src/freshet/torch/row_sums.py)).

| option | outcome |
|---|---|
| Compare the whole table at each step | Not built. Its cost grows with the table, and not with the batch. |
| Compare, from the step to the pass, the rows that the sweep will take next | Not built. It misses noise that began earlier and stays on through each step. |
| Have the sender refuse a swept row whose fingerprint has changed | Not built. Marks merge with the sweep's, and rows of a backlog would go unchecked. |
| **A checksum for each row, on the device** | Chosen. |

- **Compiled code.** The test's compiled write was refused before the fix too, since that backend's write is counted.
- **What changes.** An uncounted write to an untrained row raises even within an update. It looks just like noise that is put on again after each step.
- **Where any row may have moved,** the step renews all checksums: under momentum and weight decay, and after a counted write within the update. A table with a dense gradient is compared whole, and needs none. Nor do blocks or `edits="publish"`.
- **Cost.** On one busy core, with a million rows of 64 weights, renewing and checking the sums of 4,096 rows took 1.3 ms of CPU time a step, and renewing all took 69 ms. The whole step was not timed again, and nothing was run on a GPU.
- **`max_norm`** did so too at first, since a renorm is a counted write. The mirror now hears each lookup of a large sparse table under it, and renews only those rows. With 500,000 rows of 64 weights and 4,096 ids, a step's CPU time fell from 82–94 ms to 20–26, where the bare step takes 18–27. A lookup by keyword, through a subclass or under another hook still renews all.
- **Momentum** was left. PyTorch's sparse buffer grows with each step, so in the same run the bare step took 33 ms after 20 steps and 309 ms after 110. Marking only the buffer's rows would help for the first few seconds of training.
- **Tests.** `test_noise_on_a_row_that_no_step_has_trained_is_not_published`, `test_a_declared_edit_of_a_row_that_no_step_has_trained_passes_the_sweep`.
