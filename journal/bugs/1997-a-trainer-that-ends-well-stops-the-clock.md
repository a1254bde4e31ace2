# 1997: A trainer that flushes and ends, with no close of its mirror, stops its table's clock

**Fixed if the trainer closes its publisher.** It came with the roster of [bug 1250](1250-expired-rows-and-restarts.md). No row is lost, and the changelog asks for the close.

**Found by** a model that [tested that fix](../tries-against-the-roster-of-mirrors.md) on real processes.

**How it shows.** One of two trainers calls `flush`, closes its publisher, and ends without an error. No id of the table expires from then on. Status warns, and `freshet expire` ends it. The same follows a `sys.exit` from a handler of SIGTERM, if the model has changed since the last safe moment.

**Cause.** Only the mirror's own close sends the last report.

**Fix.** The publisher's close sends it for each mirror whose last act was a flush. It does so by the rule of a mirror's own close: no error is being handled, or the trainer has itself called `sys.exit`.

**Left.** A trainer that closes neither, or closes its publisher from `atexit`, still counts as dead. A hook at exit could send the report, but Python does not tell it the exit status, and launchers such as `torch.multiprocessing.spawn` turn an error into `sys.exit(1)`.
A streaming trainer flushes before each pause, and its source fails in just those pauses. So that hook would let a crashed trainer's rows expire, which is worse than a clock that stops with a warning. A trainer that leaves changes unpublished ends with an error, and counts as dead too.

**Tests.** `test_a_trainer_that_flushes_and_ends_stops_no_clock` was the expected failure, and now passes unchanged. `test_closing_its_publisher_ends_a_mirror_only_on_purpose_and_after_a_flush` failed for `exit` without the fix, and its other four cases guard what must still count as dead.
`test_a_trainer_that_flushes_and_closes_nothing_has_ended_on_purpose` is expected to fail.
