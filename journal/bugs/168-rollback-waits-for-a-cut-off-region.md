# A rollback waits for a region that is cut off, while healthy ones serve the bad rows

**Fixed in part.**

**Found by** a model that played the limits which the documents admitted.

**How it showed.** "Paced by asia", while Europe kept 10,615 bad rows with its link idle.

**Cause.** The pacer counted every region that was within the bound.

**Fix.** The rollback of a live release leaves out regions that are cut off, if any other is serving. An import still waits behind a connected region that training alone keeps over 11 minutes behind. It names that region, and going on would make it refuse. That has no expected failure.

**Test.** `TestARegionThatIsCutOffHoldsNoRollbackBackFromTheOthers`.

**Cost.** The region that returns may refuse until the rows have crossed.
