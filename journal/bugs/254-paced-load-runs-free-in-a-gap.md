# A paced load runs unpaced when a relay is replaced, and the region refuses

**Fixed.**

**Found by** a model that tested releases and rollbacks.

**How it showed.** 110 s of the link went at once under a bound of 30 s.

**Cause.** A region with no counted host or no known age was at once taken to be out of service.

**Fix.** The pacer goes by a region's last good report until that is a bound old. A region that no origin node has heard paces for one bound too.

**Test.** `TestARegionWithNoGoodReportPacesALoadForOneBound`.

**Cost.** A listed region that has never started, or has just lost all its hosts, holds a large load back for up to one bound.
