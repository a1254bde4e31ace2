# Publishes in flight passed `max_move`

**Fixed.**

**Found by** a model that played the limits which the documents admitted.

**How it showed.** Under a limit of 1, most of 20 new rows moved by 2,800.

**Cause.** The guard read only applied rows.

**Fix.** The leader keeps each guarded write until it is applied or refused. A request that is too far from one of those waits for it, and is then checked. A new leader first sends one query through the log, so that it has applied what its predecessors had in flight.

**Not chosen.** Waiting for every write of the same row is simpler, but a hot row would then take one publish for each commit.

**Cost.** An entry in a map for each row in flight, in tables that have a `max_move`. It was not timed.

**Test.** `TestMaxMoveHoldsBetweenPublishesThatAreInFlightTogether`. The change of leader has no test.
