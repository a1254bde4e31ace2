# A paced load makes a region refuse that a silent neighbour feeds

**Open.**

**Found by** a model that tested the fixes of feeds.

**How it showed.** A region served through a neighbour that had lost its link from the origin too. A paced load made it refuse.

**Cause.** [The fix of 508](508-pacer-forgets-a-region-that-a-neighbour-feeds.md) goes by the neighbour's report, and that does not reach the origin.

**What is left.** No fix was tried. Relays could pass on the reports of those that they feed.

**Test.** `TestARegionThatASilentNeighbourMayFeedPacesALoad` is expected to fail.
