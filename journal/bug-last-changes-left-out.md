# A trainer can end with no error, though its tower's last changes are left out

**Open.** `test_a_close_after_ctrl_c_publishes_batch_norms_statistics_or_raises` and `test_sys_exit_publishes_an_edit_of_some_parameters_or_raises` show it.

**Found by.** A tester of [the fix for an optimizer that sits an update out](bug-edit-after-a-skipped-step.md), which leaves it.

**How it shows.** Hosts keep an older tower for good, and the mirror only logs a warning.

- A forward pass has moved BatchNorm's statistics since the last step. A `close` in `except KeyboardInterrupt` returns, and leaves them out.
- One of a tower's two optimizers sat the last update out. The trainer edits some of its parameters, and leaves `with mirror:` by `sys.exit(0)`. Neither that update nor the edit is published.

**Cause.** The mirror falls back on the last whole weights. `close` then raises only if parameters differ from those, and the end of the block never does.

**Until then.** Call `flush` once the model is whole, before `close` or `sys.exit`.
