# With a narrow way back, a region takes minutes to catch up

**Open.** It is mended in part. In `lopsided --seed 4242` neither region used to recover. With the fixes below one recovers while the faults go on. The other, whose relay restarts last, needed 99 s in one run and 195 s in the next, and the audit allows 120.

**What is left.** A frame cannot be split, and one answer to a comparison may take ten seconds at 300 bytes a second. The sender hears no ping meanwhile, and in the slower run it found both siblings sick by turns.
We think that each move began the comparisons again. Pings and status reports alone also take two thirds of such a link. `TestOneLargeMessageDoesNotSilenceAThinConnection` shows the long frame.
To try next: send status reports less often there, cut answers to the connection's rate, and count bytes, not frames, as a sign of life.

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

**Tried first.** With only the second, third and fourth of these, neither region recovered. The first cause was found last, since the reports were taken for those that an importer sends.
