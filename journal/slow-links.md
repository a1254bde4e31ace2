# Going round a slow link

**Problem.** A link that is up but carries a twentieth of its budget kept its partitions. Between two regions, that made one refuse
for 17 minutes. From the origin, it took a shard out in all four.

**Choice.** Each relay decides alone, from ages that it has anyway ([alternative.go](../internal/feeding/route/alternative.go)). Measuring a link's speed was not tried:
a backlog shows the same, and shows a slow link further upstream too. The relay moves a partition to a sender that keeps its own clearly fresher,
and tries the plan again after three targets. (Ages alone [turned out not to be enough](a-mesh-after-a-cut.md).)

At 128 MB, with the link narrow for 25 or 30 minutes; one run each. Hosts that refused, of 16, and the worst minute's mean staleness:

| | between regions | from the origin |
|---|---|---|
| no diversion | 4; 900 s | 8; 459 s |
| by the oldest frontier from each site (4bbb3a1) | 0; 26 s | 8; 455 s |
| by each sending node, and never back to one just left (d690c0b) | 0; 36 s | 2; 132 s |
| **and to a full link only if the frontier is stalling** (`slow-link`) | 0; 14 s | 0; 50 s |

The stalest row in the last case was 838 s old, so the margin is thin. Each region takes its own copy from the origin, and that fills its link.

It was too thin. After [other changes](a-change-of-sender.md) two hosts refused again, while the last two partitions waited for a sender whose frontier was within the target.
We think that none was, since a sound link that is full hovers about there. Two looser rules both passed on the same seed, one run each. Asking for a frontier a twelfth of a target fresher than one's own
left a stalest row of 855 s and a mean of 6.8; asking for half of that slack left 826 s and 7.7. We kept the simpler first, which is the one that `lost-relay` and `uneven-mesh` were also run with.
On a second seed it left 601 s. One run each does not prove the cause, and the margin is still thin.

**That was not the cause.** On cores that were 94% busy the scenario failed again, and this time we followed two partitions through the logs.
The narrow link was so full that its connections heard nothing for 4 s and broke, eleven times in 80 s. Each time a neighbour stood in. Then the idle link
connected again, looked sound, and had the partition back within a second. Every return began a comparison, during which a relay does not divert.

So a sender whose connection breaks twice within a target is now *flapping* for three, and no partition goes back to it while a sound first-hand source is on offer.
A source in use is never left for that: if the origin itself kept breaking, the regions would leave it for each other. A longer timeout was not tried, since it would slow every failover.

| one run each, on the same nine cores | hosts that refused | stalest row | mean |
|---|---|---|---|
| before | 4 | 884 s | 29.5 s |
| after | 0 | 683 s | 5.7 s |
| after, on a second seed | 0 | 797 s | 10.5 s |

It may cost a little where nodes really do keep dying: `chaos` in a mesh left 1.3% of lookups late or refused, and 0.9% without it, in one run each.

**Wrong on the way.** A partition that had just moved was still old, so it moved again every 12 s, back to the slow link, which looked fast with nothing on it.
An origin node from which a relay took nothing looked idle while it was feeding the sibling, and in a mesh with no slack the moves to it doubled the mean.
And in such a mesh, moving a partition that is merely late loses more in bases than it gains.

**Not done.** With a shared egress a relay never diverts to the origin, since a second copy would slow every region. So a slow link *from* the origin was not routed round there, until [bug 70](bugs/70-slow-entry.md).
