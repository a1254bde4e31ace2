# After a limit on threads, a Python reader never refreshed again

**Fixed.** Found by a model that tested the clients: after 3 s at `RLIMIT_NPROC`, `live()` kept the old release in 6 rankers of 6.

**Cause.** gRPC starts a thread for a call, and the `RuntimeError` ended the thread that refreshes. The channel is left believing that it has its thread, so its later calls never end.

**Fix.** The thread carries on, and a node replaces such a channel once threads can start again. Closing or collecting the old one would wait for its calls for ever, so it is kept.

**Cost.** One idle connection for each node that a limit has hit.

**Test.** `test_a_reader_refreshes_again_after_a_limit_on_threads`.
