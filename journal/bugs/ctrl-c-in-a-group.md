# Ctrl-C inside an exception group left the last changes unpublished

**How it showed.** Trio and AnyIO wrap what their tasks raise in a `BaseExceptionGroup`. If Ctrl-C or `sys.exit` left a mirror's block in one, the mirror stopped as for an error, and only logged that.

**Found by** a review of [the fix that named the requests to stop](failed-distributed-checkpoint.md).

**Cause.** A group was not among them.

**Fix.** A group is a request to stop if all that it holds are. It never counts as an exit that the trainer chose, so dense tables keep their last whole weights.
If that leaves a change out, the error is still a `SystemExit` or `KeyboardInterrupt`, which `except*` catches.

**Tests.** `test_a_request_to_stop_in_a_group_publishes_the_last_changes_unless_an_error_is_beside_it`, `test_a_request_to_stop_in_a_group_publishes_no_half_edit_and_says_so`.

**Cost.** Such a block now waits for the origin, like any other.
