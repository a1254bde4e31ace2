# A change of relays waits to hand over the bases of a removed region

**Open.**

**Found by** a model that tested the fixes of feeds.

**How it showed.** After a neighbour was removed, a change of relays waited for a whole bound, and status said only that the new list was taking over.

**Cause.** [The fix of 264](264-mesh-refuses-during-a-change-of-relays.md). An old relay keeps its feed to a region that has gone, as through a cut, and nobody asks for those bases.

**What is left.** No fix was tried. `HasBasesToHandOver` should count only regions that still have a link. The fix of 264 stays, since that bug made hosts refuse.

**Test.** It has no expected failure.
