# With a narrow way back, regions can still refuse for minutes

**Fixed for this seed.** `jumbled-lopsided` 4402006 [has since failed alike](../runs-of-the-audit.md). It cost availability, and no right answer.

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
| **and twice the floor on the way back,** two runs side by side on three cores | holds, 2 of 2 | 22 and 39 s |

**Fix.** The hashes remove the first cause. For the third, a copy [drops no tombstones](../../internal/feeding/replica/upkeep.go) while it is being verified.

After one good run we took the second cause to be only a consequence, and closed the bug. The next run failed: the way back was again half full, and the relays were found sick in turn.
A relay's floor on the link to the origin is now [6 KB a second](../../internal/feeding/budget/thin.go), in place of 3. On this seed's 100 kbit/s that is its whole share, so it needs no lease.

Dividing every way back statically would give a relay whose sibling is dead only half of it, which is [bug 76](76-the-way-back.md) again. Doing so below some budget would let relays whose files differ
spend more than either budget. A longer term for votes would lengthen every failover and every change of relays.

**Tests.** `TestAVerificationCountsHoweverLongItTook`, `TestARelayThatLosesItsLeaseKeepsItsPartOfAThinWayBack`, and the scenario.

**Cost.** Tombstones stay for as long as a verification takes. A dead or idle relay keeps up to 3 KB a second more of the way back. At 100 kbit/s its sibling then has half of that link, where it had 71%.

## False verdicts

`jumbled-lopsided` 4402006 still hung. A relay whose way back is full reads slowly on purpose, to send fewer acknowledgements. Its senders found it sick for that, or themselves.
Each move began comparisons, which filled the way back more. With both judges switched off, the seed held.

| excused while the relay says that its frames wait for its budget | that seed, in one run |
|---|---|
| nothing | never ready, and 2,644 lookups failed |
| a shortfall, but no stall or loss | one region of two recovered. The other had four verdicts, two of them for late echoes |
| **a shortfall or late echoes, and for 10 s more** | all ready after 46 s, with no verdict and no failed lookup |

That excused too much. In a region of 24 relays, one that got no large packets was never found sick, and `TestARelayThatHasBeenRepairedGetsItsWorkBack` said so.
It reported waits for its small share, and losses were counted only beside a backlog. Now nothing is excused once bytes have been sent again since the last echo.

**The bug is narrowed, and not closed.** `lopsided` 6602045 hung at `0a896ec2`, after ten verdicts on relays for what they took in. That seed held in one run of `c7ff1788`.

**Tests.** `TestAFullWayBackExcusesNoStallInWhichBytesAreSentAgain`, `TestAFullWayBackExcusesSlowReadingButNoLoss` and `TestRelaysWhoseWayBackIsFullExcuseAShortfallButNoStall`. In `sick` 6601011 both sick nodes were still found.

**Cost.** A relay with a slow card that loses nothing is not found sick for that while its way back is full.
