# With a narrow way back, a region took minutes to catch up

**How it showed.** The links had 1.2 Mbit/s to each region, and a twelfth of that back. Four minutes after the last fault both regions still refused, with the links out a quarter full.

**Found by.** The audit, in `lopsided --seed 4242`. The cause was traced by counting each connection's bytes by the kind of message.

**Cause.** Each relay had 2.7 KB a second for five connections. Beside [bug 48](48-thin-budget.md), four things took it, and each fed the others.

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

## What was left after that

The region whose relay restarts last still needed 99, 195 and 116 s in three runs, and the audit allows 120. Counting each frame's bytes by field showed four more causes.

5. **Claims took three quarters of the frames' bytes.** While a copy is behind, they are news every second, to each origin node. Status reports took most of the rest.
6. **The way back filled with sessions that had ended.** Beside a sibling in a crash loop, a relay subscribed and unsubscribed faster than those messages left. Up to 110 waited ahead of the session that counted.
7. **A relay gave up a silent session while its own answers were waiting,** and began the comparison again behind them.
8. **One answer could take ten seconds,** with no ping meanwhile. The sender found the relay sick, for falling silent.

**Fix.** The first three apply only where frames wait for the budget, or reports would take a twentieth of it.

5. Claims that differ only in their versions rest for up to 10 s, and reports for up to 2 s. A connection's first claims, and any of a new kind or term, go at once.
6. Ending a session takes back its messages that have not begun to leave.
7. Silence does not count while the session's own messages wait.
8. A posted message that would take over 300 ms, and has over 400 bytes, goes [in parts](../../internal/feeding/mux/parts.go). Only whole frames count as a sign of life, as before, so a trickle of bytes gains nothing.

**Tests.** `TestClaimsAndReportsLeaveRoomOnAThinWayBack`, `TestSessionsThatHaveEndedHoldUpNoOthersOnAThinWayBack`, `TestASessionIsNotGivenUpWhileItsOwnAnswersWait`
and `TestOneLargeMessageDoesNotSilenceAThinConnection`. `TestFaultsWhileLongMessagesGoInParts` has faults, and nodes of both releases.
With these the scenario held in two runs of two, and every node was ready after 55 and 77 s.

**Cost.** Frames have two new fields, which a node is sent only if its hello says that it joins parts. The protocol's number is unchanged.
On a thin way back, status is a second older, and the origin may hear 10 s later that a connected relay has got further in a term that it already named.

**Tried first.** Parts and fewer reports alone, and then with fewer claims, did not help: the first missed the 120 s, and the second was still refusing when it was stopped at 105 s.

**Later.** The scenario [failed again on another seed](narrow-way-back-again.md).
