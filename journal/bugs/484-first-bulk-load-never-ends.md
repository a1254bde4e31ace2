# A publisher whose first bulk batch met an empty cluster is never paced

**Fixed.**

**Found by** a model that tried to break the fix of [256](256-bulk-publish-is-not-paced.md).

**How it showed.** After 100 bulk rows every 10 s, a batch of 80 s of the link went at once, and over half of all lookups failed.

**Cause.** All of a publisher's bulk batches are one load, which stayed a first load until it had been silent for 30 s.

**Fix.** A new batch ends that, once the load is 5 s old and some region is up to date. While every region is still behind, it is the same first load.

**Test.** `TestALaterBatchOfAFirstLoadIsPacedOnceARegionHasTheEarlierOnes`.

**Cost.** A first load with a pause in it is paced from then on.
