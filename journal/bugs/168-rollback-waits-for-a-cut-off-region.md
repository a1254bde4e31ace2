# A rollback waits for a region that is cut off, while healthy ones serve the bad rows

**Fixed.**

**Found by** a model that played the limits which the documents admitted.

**How it showed.** "Paced by asia", while Europe kept 10,615 bad rows with its link idle. And an import waited without end behind a region that training alone kept over 11 minutes behind.

**Cause.** The pacer counted every region that was within the bound, and no wait had an end.

**Fix.** The rollback of a live release leaves out regions that are cut off, if any other is serving.
A load that has had no room for two bounds, behind a region whose backlog is not shrinking, [fails](../../internal/publishing/pacing/stall.go) with that region's name. Going on would make the region refuse.
A mirror goes on waiting and warning, since an error would end its trainer.

**Tests.** `TestARegionThatIsCutOffHoldsNoRollbackBackFromTheOthers` and `TestALoadIsStalledOnlyBehindARegionThatIsNotCatchingUp`.

**Cost.** The region that returns may refuse until the rows have crossed. An import that has failed so must be run again.
