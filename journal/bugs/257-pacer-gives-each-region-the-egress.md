# The pacer gives each region the whole of `egress`

**Fixed.**

**Found by** a model that tested releases and rollbacks.

**How it showed.** With five regions, hosts refused 228 of 900 lookups during a paced import.

**Cause.** Each region's rate was the lesser of its link and the egress.

**Fix.** The egress is divided among the origin's links, also in the estimate of `rollback --dry-run`. Measured use still raises a region's rate above its part.

**Test.** `TestRegionsDivideTheEgressAndAreUnheardByANewOrigin`.

**Cost.** In a mesh under an egress, a load starts more slowly.
