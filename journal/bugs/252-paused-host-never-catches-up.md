# A host that is paused or restarted does not catch up, though its network has room

**Fixed.**

**Found by** a model that tested feeds.

**How it showed.** After a pause of 10 s the host was 170 s stale. With only one relay in reach it caught up.

**Causes.**

1. Unless a partition had lately caught up, the host took from both relays. Each replaced the other's bases, so both sent every row raw.
2. It also took from both if it found its importer stuck, and catching up looked like that in two ways. Echoes waited behind the 512 KB that the kernel accepts. And the relay reported a backlog, though that was shrinking.
3. The bases of a long backlog come as fast as raw rows change. The blocks behind them fell off the log, and the host lacked their rows again.
4. Raw rows delayed the opening comparison, during which nothing can be forwarded.

**Fix.** A relay that brings rows counts as gaining. It reports a backlog only if that [reaches no new low](../../internal/feeding/mux/gaining.go), and late echoes that keep coming count only beside such a report.
While a session's bases are late, each block is [coded again](../../internal/feeding/feed/recode.go) without the rows that the host lacks. A comparison that is finding gaps goes ahead of raw rows.

| with the causes mended | the tester's script, one run each on busy cores |
|---|---|
| 1 | 52 s stale after 117 s |
| 1, 3 and 4 | 5 s stale after 36 s, and then behind again three times |
| and the report of a backlog | no better. A log of the host's subscriptions showed the late echoes |
| all | caught up after 40 s |

**Tests.** `TestAHostThatTakesLongToCatchUpKeepsToOneRelay`, `TestAPausedHostCatchesUpWithAFifthMoreRoomThanTheBlocksTake`, `TestABacklogGainsOnlyWhileItReachesNewLows` and `TestAFullSocketMakesNoRelayStuckUnlessItsRowsPileUp`.

**Cost.** A relay codes a block up to four more times under its copy's lock, while receivers with full networks catch up. Further receivers catch up as before, one partition at a time.
A slow path to a host is noticed only once the socket is full, or after a quarter of the target, and 20 s at most.
