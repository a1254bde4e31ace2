# With a narrow way back, regions can still refuse for minutes

**Open.** Two of its three causes are gone, and the seed has since held in one run of two. It costs availability, and no right answer.

**How it shows.** In the audit's `lopsided --seed 3419021`, both regions still refused 120 s after the last fault, and served again only once the writers had stopped.
The links out were mostly a third to a half full, and the ways back half full. The seed failed in four runs of four: twice at 6453b051, and once each at 3e9ece55 and b3ea31e7.

**Found by** a tester, in [the last run of the audit](../runs-of-the-audit.md#the-run-at-6453b051).

**Causes.** Three, and each fed the next. They were traced at 8be687e0.

1. **Verification filled the way back.** This seed has `feeds.memory: 1MiB`. A waiting row with no base could not match its digest, so its range was [listed row by row](verification-starves-hosts.md).
2. **The relays then lost their leases on the way back.** Echoes took 3 to 4.6 s, and a vote lasts for 2 s from its ping. That left them about 53% of the link, and a relay reads at most twelve times what it may send.
3. **Slow verifications were thrown away.** One counts only if the sender's frontier at its start reaches the receiver's horizon at its end, and the horizon trails by two bounds. In one run 15 of 39 were begun again for that.

| one change each | the seed | every node ready after |
|---|---|---|
| none | fails, 3 runs of 3 | over 120 s |
| each relay's own lease forced on, and no borrowing | holds, 2 of 2 | 95 and 58 s |
| the default `feeds.memory` | holds, 1 of 1 | 35 s |
| **a backlog that keeps a hash of each base that it drops** (2a37d744) | holds, 1 of 1 | 40 s |
| and no sweep during a verification, on cores shared with a benchmark | fails, 1 of 1 | one region after 30 s, the other over 120 s |

**Fix.** The last of those removes the first cause. For the third, a copy [drops no tombstones](../../internal/feeding/replica/upkeep.go) while it is being verified.

The second was left. Dividing the way back statically would give a relay whose sibling is dead only half of it, which is [bug 76](76-the-way-back.md) again. A longer term would lengthen every failover and every change of relays.
So a way back that is full for any other reason still slows its relays further.

**Tests.** `TestAVerificationCountsHoweverLongItTook`, and the scenario.

**Cost.** Tombstones stay for as long as a verification takes.
