# A session was ended as stuck while its layer waited its turn

**How it showed.** With six dense layers on a thin link, no other changes and no fault, the origin ended 21 sessions in 200 s. Each had to compare again. No lookup was refused.

**Found by** a tester of the feeds.

**Cause.** The watchdog of [bug 40](40-stranded-session.md) saw only the turns for rows. Since [bug 38](38-layers-and-rows.md), the turns for layers can go to other partitions for longer than its patience.

**Fix.** A session that has a layer ready to send, and no other row waiting, is not stuck.

At first any waiting layer excused the session, and each of its pieces counted as progress. So beside a busy layer the sender did not notice that the rows had stopped,
and the frontier aged without end. Now, while rows are waiting, only the turns for rows count.

A tester of that change found that it ended healthy sessions: 5 in 140 s, on a full link with `feeds.memory` at 64 KiB. A feed with no room takes spilled rows back only once they are the oldest,
so behind an older layer the turns for rows rightly find nothing. Spilled rows now count as waiting only once no layer is as old as they are.

**Tests.** `TestAWaitingLayerEndsNoSession`, `TestASessionWhoseRowsHaveStoppedIsOpenedAgainBesideABusyLayer`, `TestSpilledRowsThatWaitForALayerEndNoSession`.

**Cost.** The watchdog cannot tell a layer that never gets a turn from one that is waiting for it. No fault is known to cause that.
