# `flush` and `close` said that a signal had come when none had

**Found by.** A tester of that fix: [the one for a signal's handler](close-in-a-handler.md).

**How it showed.** A trainer had one function for SIGTERM and for its normal end, or its handler shared `@torch.no_grad()` with a function on the stack.
If the tower had been edited since the last step, `flush` and `close` raised, and did not publish it.

**Cause.** Any frame with the code of an installed handler was taken for a signal's. All that a decorator wraps share one code.

**Fix.** Such a frame counts only if an argument has been deleted, or what is left of them looks like a signal's: the interrupted frame, or that handler's number and then anything but `None`.

**Tests.** `test_an_ordinary_call_of_a_handlers_code_is_no_signal`, `test_a_handler_is_known_though_it_has_lost_its_arguments`.

**Cost.** A handler that assigns `None` to its frame, or other values to both its arguments, before it calls the mirror, is no longer seen.
