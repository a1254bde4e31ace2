# A rollback makes a shard refuse beside one that has returned past the bound

**Fixed in part.** Found by a model that checked a record of clients' requests. One shard of a region came back past the bound as a rollback began. The other, which had served throughout, then refused.

**Cause.** Since 492 a rollback left out a region whose stalest partition was past the bound.

**Fix.** That of 517: a region paces a rollback while any of its hosts is ready. Its test and cost are there too.

**Open.** In one run with that fix, 2 of 233 lookups still failed. The pacer knows only the stalest partition's age, and grants a whole window once that is past the bound: `TestARollbackWaitsWhileAStaleShardHidesTheAgeOfAServingOne` is expected to fail.

**Tried.** Granting nothing in that state. In two runs, 0 and 4 of 241 lookups failed, the last at 21 s under a bound of 20. So that is not the whole cause, and it was not kept. We guess that the window which was granted just before the shard returned shares the link with that shard's older backlog.
