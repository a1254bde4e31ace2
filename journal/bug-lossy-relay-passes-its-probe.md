# In a mesh, a relay with a lossy card gets its work back too soon

**Open.** This is what is left of [bug 78](bug-78-trials-and-excuses.md).

**How it showed.** `sick-relay --only loss --topology mesh --size 24MB --regions 3 --shards 1 --budget-scale 0.45` moved an import six times, against four. No row failed, and no healthy node was named.
The one sender that had found the relay sick gave it its work back while the card still lost 30% of its packets, and found it sick again 7 real seconds later.

**Found by.** The author of the fix for bug 78.

**Likely cause.** `stepProbing` forgives heavy loss that lasts only moments, and a thin probe has many lucky ones. The limit on probes from [bug 79](bug-79-mended-relay-stays-sick.md) may have made that worse.
`TestARelayThatLosesManyPacketsOfItsProbeGetsNoWorkBack` shows the leniency on a fake clock. That it caused this run's failure is not proved.

**To try.** Fail a probe during which `lastHeavyLoss` moved, unless the sibling loses packets too. Check that a mended relay on a lossy link still gets its work back.
