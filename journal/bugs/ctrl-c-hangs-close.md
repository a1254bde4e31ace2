# One Ctrl-C could hang a Python client's `close`

**Found by.** A tester of the clients.

**How it showed.** After a Ctrl-C in a loop of lookups, `Reader.close` hung inside gRPC, as early as the first try. `Publisher.close` hung once in 35 to 125.

**Cause.** The exception can come between any two calls. It left a gRPC call half begun, or a `threading.Condition` locked, whose `__enter__` and `__exit__` are Python functions.

**Fix.** The client's own conditions hand `with` the lock itself. That cannot be done for gRPC's, so closing waits for at most 5 s, and then leaves the connection open with a warning.
A reader whose lookup was interrupted makes new connections.

**Tests.** `python/tests/client/test_interrupted_calls.py`.

**Cost.** A thread for each `close`. After a Ctrl-C it can still take 5 s. This fix caused [another hang](ctrl-c-freezes-clients.md), which is fixed too.
