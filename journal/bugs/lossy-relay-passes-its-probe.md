# In a mesh, a relay with a lossy card got its work back too soon

This is what was left of [bug 78](78-trials-and-excuses.md).

**How it showed.** `sick-relay --only loss --topology mesh --size 24MB --regions 3 --shards 1 --budget-scale 0.45` moved an import six times, against four. No row failed, and no healthy node was named.
The one sender that had found the relay sick gave it its work back while the card still lost 30% of its packets, and found it sick again 7 real seconds later.

**Found by.** The author of the fix for bug 78.

**Cause.** `stepProbing` forgave heavy loss that lasts only moments, and a thin probe has many lucky ones. The limit on probes from [bug 79](79-mended-relay-stays-sick.md) may have made that worse.
That this caused that run's failure is likely, and not proved.

**Fix.** Any heavy loss fails a probe, unless a sibling has lately lost packets too.

**Tests.** `TestARelayThatLosesManyPacketsOfItsProbeGetsNoWorkBack`. `TestARepairedRelayOnALossyLinkGetsItsWorkBack` checks the exception. The lab's scenario has not been run again.

**Cost.** One lost packet can fail a thin probe. A mended relay then waits for the next, which takes 2 to 4 minutes by default.
