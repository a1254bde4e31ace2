# A rollback makes a shard refuse beside one that has returned past the bound

**Fixed.** Found by a model that checked a record of clients' requests. One shard of a region came back past the bound as a rollback began. The other, which had served throughout, then refused.

**Cause.** Since 492 a rollback left out a region whose stalest partition was past the bound.

**Fix.** That of 517: a region paces a rollback while any of its hosts is ready. Its test and cost are there too.

The pacer still knew only the stalest partition's age, and granted a whole window once that was past the bound. It now goes by the stalest one that is served.
If no relay has any such partition within the bound, it grants nothing until one has, or the hosts have stopped serving.

**A wrong guess.** After the first fix up to 4 of about 240 lookups still failed, and we blamed the returning shard's backlog. They failed with no fault too: that was [537](537-rollback-piles-up-in-one-group.md), which has the runs.

**Tests.** `TestARollbackWaitsWhileAStaleShardHidesTheAgeOfAServingOne`, `TestBesideAStaleShardARollbackGoesByTheAgeOfTheServingOne` and `TestThePacerHearsTheAgeOfAServedPartitionBesideAStaleOne`.

**Cost.** Beside a region whose relays are all refilling, a rollback can wait for up to one bound.
