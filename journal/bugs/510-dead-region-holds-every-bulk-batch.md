# A dead region held up every bulk batch

**Fixed.** Found by a model that checked a record of clients' requests. Beside a region that was down and long past the bound, 12 bulk batches of 1 MB took 63 s, and 4 to 7 s as one.

**Cause.** A region that is out of service paces a load for its first 5 s, in case its reports lag. Since [489](489-one-load-for-all-bulk-batches.md) each bulk batch is a load.

**Fix.** A region paces no start once every look for 5 s has found it cut off and out of service. Leaving out all such regions at once was considered, but one that has just come back would then get a whole load unpaced.

**Test.** `TestADeadRegionHoldsBackOnlyTheFirstOfARunOfLoads`.

**Cost.** The pacer looks only while a load asks, so a batch after a pause of over 5 s is still paced for its first 5.
