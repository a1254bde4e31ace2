# `close` from `atexit`, or after an error, published a half-loaded tower

**How it showed.** `load_state_dict` failed on its last layer, or SIGTERM's handler called `sys.exit` during it, and `atexit` closed the mirror. Or a load by hand failed half way, and a `finally` clause closed it.
`close` succeeded, and hosts served layers of two checkpoints.

**Found by.** A tester of the clients.

**Cause.** The mirror took a tower for whole unless it saw a sign of the contrary: an open step, a signal, or `load_state_dict` in the traceback. From `atexit` there is no traceback, and an edit by hand leaves no sign.

**Fix.** The rule is turned round. With an exception under way, a tower is whole only if the trainer itself called `sys.exit`, for no signal or error. From `atexit` that is never known.
Otherwise it keeps the weights of its last step, mark or flush, and `close` raises if it has changed since.

**Tests.** `test_a_close_from_atexit_publishes_no_half_edit`, `test_an_error_in_an_edit_by_hand_lets_no_half_of_it_out`.

**Cost.** A finished edit that no step, `mark` or `flush` has followed is left out by such a `close`, even at a program's ordinary end. So are BatchNorm's statistics since the last step.
The same goes for a block inside a generator that is dropped, or a task that is cancelled.
`close` then raises, but Python only prints an error that comes from `atexit`, and leaves the exit status as it was.
