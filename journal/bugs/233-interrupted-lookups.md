# Interrupted lookups hung a Python reader for good

**Fixed.** Found by a model that tested the clients: 12 rankers of 12 hung, after 20 to 210 interrupts.

**Cause.** An exception from a signal's handler can leave gRPC's channel locked. The [earlier fix](ctrl-c-freezes-clients.md) made new channels afterwards, but only for two kinds of exception, and its thread could block on the old ones first.

**Fix.** Repairing afterwards cannot work while any thread may still touch the damaged channel. So the main thread, the only one that handlers run on, no longer enters gRPC in a lookup: [`shelter.py`](../../python/src/freshet/shelter.py) runs that on another thread. The redialling is deleted, and so is its test, `test_a_reader_makes_new_connections_after_an_interrupted_lookup`. The two below replace it.

Blocking signals with `pthread_sigmask` would not help, since another thread takes the signal and Python still runs the handler here.

**Cost.** Three hand-overs between threads for each gRPC call from the main thread, and one for each `submit`. Direct lookups and other threads have none.

**Test.** `test_no_code_of_grpc_runs_where_a_signal_could_interrupt_a_lookup` and `test_a_reader_answers_after_lookups_that_were_interrupted_at_random`.
