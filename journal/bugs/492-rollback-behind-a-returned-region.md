# A rollback waits for a region that has returned past the bound

**Fixed.**

**Found by** a model that tried to break the fix of [168](168-rollback-waits-for-a-cut-off-region.md).

**How it showed.** Asia was back from a cut, and refused throughout. The rollback was "paced by asia", and Europe served bad rows for 52 s.

**Cause.** A rollback left out only the regions that were still cut off.

**Fix.** It also leaves out those that are past the bound, if any other is serving. Europe is then right after 9 s.

**Test.** `TestARegionThatHasReturnedPastTheBoundHoldsNoRollbackBack`.

**Cost.** Such a region has the restored rows to catch up on too.
