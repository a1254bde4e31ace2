# A change of relays waits to hand over the bases of a removed region

**Fixed.**

**Found by** a model that tested the fixes of feeds.

**How it showed.** After a neighbour was removed, a change of relays waited for a whole bound, and status said only that the new list was taking over.

**Cause.** [The fix of 264](264-mesh-refuses-during-a-change-of-relays.md). An old relay keeps its feed to a region that has gone, as through a cut, and nobody asks for those bases.

**Fix.** `HasBasesToHandOver` counts only the regions to which the relay has a budget in force. While a change does wait for bases, status names the relay that has them.
The finder's change then took 5 s, where it had not ended after 101.

**Cost.** None. A change still waits for a region that is linked and cut off, for up to a bound. It may also wait a tenth of a target for one that has just moved to another sender.

**Test.** `TestAChangeOfRelaysDoesNotWaitForTheBasesOfARemovedRegion`.
