# A node did not sync the history of a group that it had left

**Fixed.** The audit's `together` [found it](../tries-against-the-relays-log.md#what-did-not-hold) on seed 89003: after moves of seats and three losses of power, a rollback stopped part way.

**Cause.** A member's undo log was synced only when its image was saved, since it can record the rest again by replaying its Raft log. But a member also lets that log go when it gives up its seat, and when a snapshot replaces its checkpoint.

**The rule.** History is synced before its log is let go, in any way. So `group.Machine` has `Sync`. While a node that is leaving syncs, it is busy, as when it loads, so a crash still finds the old member and its log.
Syncing on the log's own lane would have needed no such state, but would hold up every group's writes. A sync every second would only have made the loss smaller.

A rollback also syncs whatever it reads under its pin, so the copies that it has counted outlast a loss of power. And the audit records a rollback that fails, as a publish of the export's rows with no answer.

**What is left.** A node that loses power, and whose seat has gone to another before it returns, could leave before it had replayed its log. [Bug 1233](1233-rollbacks-priority-and-copies.md) fixed that.

**Tests.** `TestANodeThatHasLeftAGroupKeepsItsHistoryThroughALossOfPower` and `TestANodeThatTakesASnapshotKeepsItsHistoryThroughALossOfPower` fail without the sync, on every seed. `TestWhatARollbackHasReadOutlastsALossOfPower` has the pin.
The audit's `together` then held on seed 89003, in one run. Its timing differs from run to run, so that shows little.
