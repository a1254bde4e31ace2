# In two kinds of loop, only a flush published the tower

**Found by.** A tester of that fix: [the one for two optimizers](between-two-optimizers.md). The second case is older.

**How it showed.** Hosts got two or three towers in 1,300 steps, while embeddings went on.

- One of two optimizers made a step outside `with mirror.step():`. All later updates were inside one, and the other optimizer's turn had not come.
- The trainer made a new optimizer for each batch.

**Cause.** In a block, neither a new gradient nor another step ended the update that was open. And a step of an optimizer that was not known never began one.

**Fix.** In a block both now end it, as they do outside. The block's end alone does not, since it may only clip weights between two optimizers.
A new optimizer takes the place of a known one of its type that has the same parameters.

**Tests.** `test_updates_in_blocks_are_published_after_one_that_an_optimizer_sat_out`, `test_a_new_optimizer_for_each_batch_begins_an_update`.

**Cost.** Two optimizers of one type with the same parameters count as one that steps twice, so the tower could be copied between them, until [a later fix](half-an-update-still.md).
