# Healthy hosts of a mesh refuse

**Open.**

**Found by** a model that read the journal for known faults.

**How it showed.** `lab uneven-mesh --size 32MB --shards 1` refused 5,478 rows on cores that were 56% busy.

**Cause.** That run was not traced. Its one fault is that a region loses its link from the origin. In the simulation such a region refuses for a while, though its neighbour's link then carries it.
Probably that is [a change of sender](264-mesh-refuses-during-a-change-of-relays.md) again, since the new sender has no bases.

**What was tried, and what is left.** It was not played again.

**Test.** `TestARegionThatLosesAFullLinkFromTheOriginMeetsTheBoundByItsNeighbour` is expected to fail.
