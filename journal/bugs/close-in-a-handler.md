# `close` in a signal's handler published half an update

**Found by.** A tester of the Python client named it as a lead. Another met it in 9 of 14 runs with Adam.

**How it showed.** A handler of SIGTERM called `mirror.close()` or `flush()` in the middle of a step, between two optimizers, or in an edit by hand.
The call succeeded, and hosts kept a tower with half an update. So they did if the handler called `sys.exit` in an edit by hand, or if `close` was left to `atexit`.

**Cause.** A flush took its caller's word that the model was whole. But Python runs a handler on the trainer's thread, wherever that happens to be.

**Fix.** The mirror looks for a handler's frame on the stack, or in the traceback of the request to stop. If there is one, towers are published from their last whole
[snapshots](half-a-hand-edit.md), and embeddings as they are. If a tower has changed since, it logs a warning. If its parameters have, a handler's `flush` or `close` then raises `FreshetError`.
A `close` from `atexit` counts as one during `sys.exit`.

Python does not mark such a frame. It is known by its arguments, or, [if it has deleted or changed them](handler-called-in-the-ordinary-way.md), by its function being installed. A handler that has both deleted its arguments and removed itself is not seen.

**Tests.** `test_a_close_from_atexit_publishes_no_half_update`, `test_a_signals_handler_publishes_no_half_update`, `test_a_signal_between_two_updates_loses_neither`.

**Cost.** After a signal, a finished edit of a tower by hand is not published either, unless a step, `mark` or `flush` has followed it.
Nor are the statistics that BatchNorm has gathered since the last update.
A handler that calls `close` and then `sys.exit(0)` now often ends with that error in place of status 0. One that only calls `sys.exit` does not.
Since [a later fix](last-changes-left-out.md) it does too, and statistics that are left out are an error as well.
