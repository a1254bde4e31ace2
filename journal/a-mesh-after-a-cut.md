# A mesh that never recovered from a cut

**The problem.** Europe was cut off for 10 minutes, in a mesh with 85% of the usual budgets (`mesh-cut`). Its links need about 60% of that.
Five minutes after the heal the backlog was nearly gone: 1,199 rows, from 40,000. Then it grew again, and 20 minutes after the heal the mean was 4.0 s and still rising.

The relays' logs showed why. A link with any backlog holds its cold rows until their deadlines, so its frontier is nearly a target old until the backlog is gone.
[The rule for slow links](slow-links.md) took that for slowness, and moved partitions to links that had just caught up. There they had no bases, and crossed raw.
A sender's share of a link carried one partition, so a second overloaded it. Both partitions then looked old, also to the three regions that took them from there, and those moved too.

That rule's journal says that measuring a link was not tried, because "a backlog shows the same". That was the wrong guess: a backlog does not show whether it is shrinking.

## Options

At 64 MB for `mesh-cut`, and 128 MB for the others, on machines of 8 cores. Each figure is one run. The first column is from 10 minutes after the heal onward.

| a partition leaves its link when | `mesh-cut`: worst minute's mean; stalest row | `slow-link`: hosts that refused; stalest row | `uneven-mesh`: mean; stalest row |
|---|---|---|---|
| its frontier is old (5d53c00) | 4.0 s and rising; 578 s | 0; 683 and 797 s, in earlier runs | 49 s; 801 s |
| it is past the target, and falling further behind | 0.17, 0.20 s; 7, 8 s, with both runs on one machine | **12**; 890 s | not run |
| **that, or a sender on its path is congested** | 0.02, 0.06 s; 1.3, 2.6 s | 0; 667 and 633 s | 44 s; 796 s |

The second is the first with one case deleted. It recovers, which confirmed the cause, but it leaves a link that really is slow too late.

The third uses the meter that [finds sick relays](sick-relays.md). A sender knows what the budget allowed it while rows were waiting, and what it sent.
On a full link the two are equal. If it sent under three quarters, it says so with its next ping, and a relay passes that on in its offers.
So a region also learns of a slow link further upstream. The choice of where to go is as it was.

Europe is now as fresh as before about 7 minutes after the heal, with no partition moved.

**What we gave up.** An old frontier also evened out a plan that was merely unbalanced, such as two stand-ins on one sender's share. That now waits until the partition stalls.
`uneven-mesh` was no worse for it.

## A neighbour that only ever says hello

An audit dropped one relay's large packets towards another region. That region refused until the fault ended. Its connection stalled, broke after 4 s, and offered the partitions again at once.
So the offer was never gone for long enough to be replaced, and no comparison ended, which a diversion waits for. A neighbour that is both flapping and congested is now left even while it is in use.
In the same test no lookup failed, and the stalest row was 29 s old against a bound of 40.

## Shares that do not divide

`uneven-mesh` failed once on the way, and we suspected this change. The cause was the new layout. With two relays for each of two shards, a region's 6 partitions from the origin
fall on its 4 relays as 2, 2, 1 and 1, and each relay had a quarter of every link out. `lost-relay` refused before its fault, at a mean of 89 s against 46 s with dedicated relays.

| option | outcome |
|---|---|
| 48 partitions in the lab, and a warning | Both passed. Taken back: it changed the test, and a running cluster cannot change its partitions. |
| Parts worked out from the route plan | Not built. The plan rests on each node's own file. Two pairs of siblings with different files could each back the larger parts, so backing would have to stop whenever files differ. |
| Parts recorded in the catalog | Not built. Every edit of a budget could become a staged change, with a pause of the links. |
| **An owner subleases what it can spare to its sibling** | Kept. |

Each relay tells its sibling how many partitions it feeds on each link. The one with fewer grants the difference out of its own lease, for no longer than that lease, and does not spend it meanwhile.
No file is involved, so an edit pauses nothing, and the parts also follow stand-ins and diversions, which a plan would not.

That pools only a shard's relays, so the plan must give each shard equally many partitions: 3 and 3. Our guess was that a term for shards in the plan's cost would do.
It left partitions that entered two regions from the origin, in a plan that no single move improved. The plan now starts from that for dedicated relays, and swaps paths within a group.

With 24 partitions `lost-relay` now passes: a mean of 45 s at minute 15, a stalest row of 844 s during the fault, and no window over 98.7% of a budget (128 MB at speed 8, one run).
`uneven-mesh` passes too, with a mean of 37 s and a stalest row of 740 s (one run).

**What is left.** Shards do not sublease to each other, since their relays have no connection. `freshet check` warns where partitions do not divide among them.
