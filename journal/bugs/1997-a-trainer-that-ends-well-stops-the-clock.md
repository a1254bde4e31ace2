# 1997: A trainer that flushes and ends, with no close of its mirror, stops its table's clock

**Open.** It came with the roster of [bug 1250](1250-expired-rows-and-restarts.md). No row is lost, and the changelog asks for the close.

**Found by** a model that [tested that fix](../tries-against-the-roster-of-mirrors.md) on real processes.

**How it shows.** One of two trainers calls `flush`, closes its publisher, and ends without an error. No id of the table expires from then on. Status warns, and `freshet expire` ends it. The same follows a `sys.exit` from a handler of SIGTERM, if the model has changed since the last safe moment.

**Cause.** Only the mirror's own close sends the last report.

**No fix was tried.** The publisher's close could send it. But an error closes the publisher too, so it would have to know that the program ends well and that nothing has changed since the flush. A wrong guess there lets rows expire.

**Test.** `test_a_trainer_that_flushes_and_ends_stops_no_clock`, which is expected to fail.
