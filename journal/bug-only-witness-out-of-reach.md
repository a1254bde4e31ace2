# A restored origin acknowledges publishes while the only region that knows better is out of reach

**Open.** The origin is restored from a backup, and every region that is ahead of it stays cut off for 10 s. That takes a cluster of one region, or another region that answers and is not ahead.
Publishes are then acknowledged on the backup, and reads answered from it, until two relays that are ahead connect. An operator who then goes back to the newer folders loses those publishes.

**Found by.** The author of [the wait for a region's word](bug-restored-origin-waited-by-the-clock.md).

**Cause.** All that the origin can reach is exactly as after a loss of power with that region cut off. There it must go on, since a region that is cut off may not stop publishes. So no rule can serve both.

**What to do.** After a restore, keep the trainer stopped until every region is connected.

**Test.** `TestARestoredOriginWaitsForTheWordOfItsOnlyRegion`, which is expected to fail.
