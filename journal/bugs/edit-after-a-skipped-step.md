# A `close` that succeeded left an old tower, if an optimizer had sat the last update out

**Found by.** A tester of that fix: [the one for two optimizers](between-two-optimizers.md), and [the one for `atexit`](close-in-a-handler.md).

**How it showed.** One of a tower's two optimizers stepped every fourth batch. The trainer loaded its best checkpoint, and ended with `sys.exit(0)`
or a `close` from `atexit`. Hosts kept the best embeddings with a later tower, and `mark` did nothing. With one optimizer, a `close` in
`except KeyboardInterrupt` returned though it had left the tower out.

**Cause.** The last update counted as open until the next backward pass, whatever was done to the tower meanwhile. And `close` did not raise when it had fallen back on older weights.

**Fix.**

- A tower whose parameters have all been written or replaced since the last step holds no half of that update. A signal, or a load that was cut short, still makes the mirror fall back.
- A `mark` in an open update counts as an update's end does: unless the parameters change again at once.
- A `close` that has left changed parameters out raises `FreshetError`, which says to `flush` first.

**Tests.** `test_leaving_publishes_a_finished_edit_though_an_optimizer_sat_the_last_update_out`, `test_a_mark_counts_though_an_optimizer_sat_the_last_update_out`,
`test_a_close_after_ctrl_c_publishes_the_model_or_raises`.

**Cost.** `finally: mirror.close()` may now turn a Ctrl-C into that error. A `close` cannot tell it from an `except` clause that has mended the model, so it raises there too.
A trainer that marks the tower between two optimizers and pauses, or writes every parameter there and calls `sys.exit` itself, is taken at its word.
An edit of only some parameters in an open update still needs a `mark` or `flush` before `sys.exit`, which otherwise only logs a warning.

The first two parts of this fix let half an update out, and [were taken back](half-an-update-still.md). Such an ending [now raises](last-changes-left-out.md).
