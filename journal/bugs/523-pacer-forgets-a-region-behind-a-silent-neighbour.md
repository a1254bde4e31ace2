# A paced load makes a region refuse that a silent neighbour feeds

**Fixed.**

**Found by** a model that tested the fixes of feeds.

**How it showed.** A region served through a neighbour that had lost its link from the origin too. A paced load made it refuse.

**Cause.** [The fix of 508](508-pacer-forgets-a-region-that-a-neighbour-feeds.md) goes by the neighbour's report, and that does not reach the origin.

**Fix.** A relay that reaches no origin node [describes its feeds to the relays that feed it](../../internal/node/status/detours.go), and they add that to their own reports.
It is passed on for as many hops as a route can have. Only the pacer reads it, so no promise rests on it. In the finder's run the region then reached 18 s under a bound of 60, and refused nothing.

**Not taken.** Pacing blindly by the narrowest link into any silent region. That cannot see what training takes of the link, and a dead region would slow loads for good.

**Cost.** Some tens of bytes a second for each link that such a relay feeds. Frames could carry a report already, so the feed protocol keeps its number.
Status still calls both regions silent, and a change of their relays still needs their own reports.

**Tests.** `TestARegionThatASilentNeighbourFeedsPacesALoad`, `TestDetourReportsStaySmall` and `TestADetourReportReachesOnlyRelaysOfTheRegionThatFeedsItsSender`.
The first replaces the expected failure, whose reports could not tell a region that is fed from one that is dead.
