# On a thin budget, relays lost their connections and did not get them back

**How it showed.** Six relays in each region of a mesh shared 100 kbit/s. After a cut of 6 s, or with none, connections closed with "nothing heard for 4s", and so did every new one. Both regions refused until the budget was raised.

**Found by.** The audit, in `thin` and `reshard`.

**Cause.** A relay without a connection has no lease, and so had about 500 bytes a second. The smallest turn was a full segment, which is three seconds of that.
Each handshake silenced the relay's other connections, which closed and needed handshakes in their turn.

**Fix.** [thin.go](../../internal/feeding/budget/thin.go) has the rules.

- Turns shrink until each of a node's connections can have one in a second. A handshake gives up only if one turn takes 4 s.
- Every sender has 3 KB a second without any lease, or its equal share if that is less.
- A connection that keeps sending small segments rests between them, so that the far end can afford to acknowledge them.
- A file is refused if a budget leaves under 300 bytes a second for each connection. The error says how much to allow.

With only these, connections lasted, but a partition could still stand still. That was [bug 82](82-narrow-way-back.md).

**Tests.** `TestHandshakesSilenceNoConnectionOnTheLeastBudget`, `TestSmallSegmentsCostTheWayBackLittle`, `TestAFileIsRefusedIfABudgetIsTooThinForItsNodes`,
and with real processes `TestRelaysGetTheirConnectionsBackOnTheLeastBudget`. The audit's `thin` and `reshard`, both with `--seed 4242`, now pass.

**Cost.** Some files that were accepted are refused: twelve relays need 200 kbit/s to the origin, and 48 need about 3 Mbit/s from it.
Under about 100 kbit/s for each sender, less of a link can be lent to those that have work, and pings are up to a second apart.
