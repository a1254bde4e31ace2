# Publishes in flight pass `max_move`

**Open.**

**Found by** a model that played the limits which the documents admitted.

**How it showed.** Under a limit of 1, most of 20 new rows moved by 2,800.

**Cause.** The guard reads only applied rows.

**What was tried, and what is left.** Nothing was built. The leader could keep the values in flight by key, and send a request that is far from one of those through the log's barrier, as it does for one that is far from the applied row. That puts a map on the path of each guarded row.

**Test.** `TestMaxMoveHoldsBetweenPublishesThatAreInFlightTogether` is expected to fail.
