# Healthy hosts of a mesh refuse

**Fixed in part.** The lab's case is fixed. A full mesh with a bound of well under a minute still refuses.

**Found by** a model that read the journal for known faults.

**How it showed.** `lab uneven-mesh --size 32MB --shards 1` refused 5,478 rows on cores that were 56% busy, and 5,833 in the run that was traced, at 84%.

**Cause, in the lab.** Times are real, and the bound is 90 s. At that size the mesh is past its target before the fault, at 67 s. Only one partition was refused, twice:

1. The cut was noticed after 4 s, and the route changed 3 s later, once an election was ruled out. The neighbour had never fed that partition, and so had no bases. The region refused from 20 s after the cut, for 11 s.
2. The route went back to the origin's thin link as soon as that had returned, and was diverted again 45 s later. The region then refused for 2 s.

The times are from the relays' logs. That bases were missing is from the code, and was not measured.

A third run refused 5,382 rows, and showed why the mesh was past its target. Oceania's link from the origin is a fifth of its budgets, and the plan gave it 7 of 24 partitions.
The plan makes the sum of load²/budget least. With links missing, sparing that link takes one more copy from the origin to a neighbour, which the sum found dearer.
So the mesh could carry 0.86 of what a direct link does, where its links allow 1.2. In the cut, seven long backlogs had to cross uncoded.

**Fix.** A plan that is far below what the links allow is [made again](../../internal/feeding/route/capacity.go), up to eight times, as if its fullest links were narrower.
Another is taken only if it carries over 15% more. We did not change the cost itself, which would move the routes of every mesh.

| `uneven-mesh --size 32MB --shards 1`, one run each | before | after, with [543](543-late-partitions-get-half-a-link.md) |
|---|---|---|
| before the cut: mean; stalest row, in model seconds | 48; 671 | 29; 404 |
| the stalest row after the cut | refused | 691 |
| the same after the link's return | 814 | 806 |

**Cost.** Such a plan takes up to nine times as long to make, and sends more copies from the origin. The search is no optimum: many random meshes stay under three quarters of their regions' inbound budgets.

**Cause, in the simulation.** We had blamed the bases there too, but the neighbour lacked those of only 18 rows. The fixed waits add up to 10 s, under a bound of 6:
2 for the silence, 3 for an election, 1.5 before the neighbour turns to the origin, and 3 before a region with no source takes one that is not planned.
The neighbour passes the bound too, since it had that partition from the region that was cut. And all that the origin sent into the cut crosses again uncoded.
With five times the rows and the bound, the peak is 31.4 s of 30. With ten times, nothing is refused.

Two trials in the simulation, neither kept, showed that the waits are the smaller part:

| trial | the west refuses for |
|---|---|
| none | 14.7 s |
| no wait for a route over 0.2 s | 13.5 s |
| a sender that stops 0.2 s into a cut, as a congestion window would make it | 14.7 s |
| both | 5.7 s |

The rest is probably the backlog, which crosses uncoded on a full link while the frontier stands still, [as after a sender's death](543-late-partitions-get-half-a-link.md).

**What is left.** Shorter waits would move routes at every election, and each move loses bases. A [handover](264-mesh-refuses-during-a-change-of-relays.md) does not help: the bases are in another site,
and cost as much to fetch as the rows. Not tried: putting off the return to the plan while a partition has a backlog, and a code that needs the base only at the receiver.

**Tests.** `TestAThinLinkIsNotOverfilledWhileItsRegionsOthersHaveRoom` fails without the fix. `TestARegionThatLosesAFullLinkFromTheOriginMeetsTheBoundByItsNeighbour` is expected to fail. `TestUnderABoundOfAMinuteNoRegionRefusesWhenOneLosesAFullLinkFromTheOrigin` is the same at ten times the scale, and follows no fix.
