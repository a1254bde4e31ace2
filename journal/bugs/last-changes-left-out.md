# A trainer could end with no error, though its tower's last changes were left out

**Found by.** A tester of [the fix for an optimizer that sits an update out](edit-after-a-skipped-step.md), which left it.

**How it showed.** Hosts kept an older tower for good, and the mirror only logged a warning.

- A forward pass had moved BatchNorm's statistics since the last step. A `close` in `except KeyboardInterrupt` returned, and left them out.
- One of a tower's two optimizers sat the last update out. The trainer edited some of its parameters, and left `with mirror:` by `sys.exit(0)`. Neither that update nor the edit was published.

**Cause.** The mirror falls back on the last whole weights. `close` then raised only if parameters differed from those, and the end of the block never did.

**Fix.** `flush`, `close` and the end of the block all raise `FreshetError` if any parameter or buffer differs from what they have published. It says to `flush` first if the model is whole.
To publish the changes instead would bring back [half an update](half-an-update-still.md).

At the end of the block, the error is also a `SystemExit` or a `KeyboardInterrupt` if the block was left by one. A plain error would skip a trainer's own
`except KeyboardInterrupt`, which may be what saves its checkpoint. Such a clause gets the error, and must not discard it. Uncaught, it turns `sys.exit(0)` into status 1 and the message. Another status is kept.

**Tests.** `test_a_close_after_ctrl_c_publishes_batch_norms_statistics_or_raises`, `test_sys_exit_publishes_an_edit_of_some_parameters_or_raises`,
`test_a_trainer_that_has_left_changes_out_does_not_end_with_status_0`, `test_the_error_of_one_mirror_lets_the_one_around_it_publish`.

**Cost.** A trainer that a signal stops inside a step now ends with that error, and one with BatchNorm nearly wherever it is stopped. An `except Exception` around the block catches it too.
To end cleanly, have the handler set a flag, and leave between two updates.
