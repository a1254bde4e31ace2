# A forked child with a thread hung in `Reader(...)`

**Fixed.** Found by a model that tested the clients, with a fork hook like those of tracing libraries.

**Cause.** Any second thread in the child was taken for one that gRPC had restarted.

**Fix.** Python's own threads are left out of that count. A thread that a C library starts in its own fork handler would still mislead it; none was tried.

**Cost.** Nothing.

**Test.** `test_a_forked_child_is_told_that_it_cannot_connect_though_a_hook_has_started_a_thread`.
