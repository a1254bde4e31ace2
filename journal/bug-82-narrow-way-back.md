# With a narrow way back, regions never caught up

**How it showed.** The links had 1.2 Mbit/s to each region, and a twelfth of that back. Four minutes after the last fault both regions still refused, with the links out a quarter full.

**Found by.** The audit, in `lopsided --seed 4242`. The cause was traced by counting each connection's bytes by the kind of message.

**Cause.** Each relay had 2.7 KB a second for five connections. Beside [bug 48](bug-48-thin-budget.md), four things took it, and each fed the others.

1. A relay that had asked for a partition, but did not yet call itself its importer, sent its raw samples of lookups across the link. Those are meant for its sibling, and are not cut to any budget.
2. Such reports waited in one queue with the answers to a comparison. The session gave up behind them, and the next began with more.
3. Acknowledgements counted as a connection's use of the link. So the one that took in rows was always last in line, fell silent, and was closed.
4. The relay slows a sender by reading slowly, but the kernel's buffer held ten seconds of that, and every ping waited behind it.

**Fix.**

1. Samples stay in the region. Reports are spaced by their real size, and a connection with under 3 KB a second gets none.
2. Messages that may be lost have a queue of their own, which goes second. A receiver whose own frames wait for the budget gives its sender longer.
3. A connection that has waited a second goes first, and meanwhile the node reads at a third of the rate.
4. On a thin way back the receive buffer is about a tenth of a second of the link.

**Tests.** `TestReportsOfLookupsKeepToTheirShareOfAThinWayBack`, `TestMessagesThatMayBeLostHoldUpNoOthers` and `TestAConnectionThatAcknowledgesRowsStillGetsTurns`.
Only the audit's scenario exercises the receive buffer.

**Cost.** On so thin a way back the sender does not learn which rows are read. The link out carried 55 to 60% of its budget in the scenario, and not all of it.
Before Linux 5.14, connections whose buffer was cut are opened again when the way back is widened.

**Tried first.** Each of these alone left the scenario failing. The first cause was found last, since the reports were taken for those that an importer sends.
