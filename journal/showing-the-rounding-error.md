# Showing the error of rounding without the true weights

**Problem.** An operator who sets a precision needs to know what it costs, also after going back: a cold row stays on the grid on which it was last
published. Only the trainer has the true weights, and it forgets what it published.

**Options.**

- *From the step in force,* as step²/12. It is free, and says "0" the moment that a table goes back to exact, while every row is still rounded.
- *Record each row's step.* That is exact, but it adds to every row, log entry and checkpoint, and it believes what clients say.
- *Read the step from a sample of stored rows.* A row's weights are all multiples of its step, so the bytes tell. This was built.
- *Read it from a sample of the rows that are looked up.* This was built too, once the third had been compared with the lab.

The lab's `direct` with `auto`, 64 MB, from a first load that was exact:

| | minutes 20 to 35 |
|---|---|
| the lab's `rounding_error`, from the true weights, of which 0.04e-6 is fp16's own | 3.49e-6 |
| over the rows looked up | 3.48e-6 in the mean; single readings from 3.38e-6 to 3.58e-6 |
| over the stored rows | about 2e-6, and rising as cold rows were first rewritten |

So the stored rows alone would have understated what rankers see by almost half, and after a return to exact they overstate it. Status shows both: one says what rankers get,
and the other how much is left to publish again. Weighting the stored sample by each row's read rate was not tried: a sample of 2,000 rows misses the few that take most
lookups. Instead a leader keeps 128 picks for each table and partition from the tallies that already come up the feeds. Nothing more crosses a link.

**Bytes can lie on a grid by chance.**

- A table of whole numbers looks as if it had a step of 1. So no row counts as coarser than its table has ever been, which group 0's log records.
  A step that was set and removed between two of the controller's periods never reached that log, so nodes now remember the steps that their file has had.
- All four weights of a short row are even multiples of the step once in sixteen times, which adds a quarter to the estimate. The expected excess is taken off.

**Sampled when asked.** The controller's own survey spans eight periods, which is 80 s at the default target: too slow for someone who has just published a table again.
Status takes a fresh sample, at most once a second, and none of a table that was never rounded.

**The demo's readers** judged staleness by a step number in the lowest bits of each row, which rounding erases. Versions would not do, since a row that rounds to what is published keeps its version.
Now ten weights count the row's writes in a Gray code, with one step of the grid for a set bit. That survives any grid, and moves one weight by one step for each write, so it hardly sways the controller.

**`freshet plan`** calls the controller's model for the step and the errors, and its own fluid model, with the controller's bytes, for the staleness.
[docs/sizing.md](../docs/sizing.md#how-much-budget-a-model-needs) compares it with the lab.
