# The partitions of a lost relay get only half of the link, however late they are

**Fixed.**

**Found by** a model that played the lab's `lost-relay`.

**How it showed.** At 64 MB, the other regions' stalest row went from 412 s to 874 after the relay was cut off, under a bound of 900. Other runs [refused](304-failures-that-were-discarded.md).

**Cause.** The sibling knows neither the bases of the backlog nor when each row first changed. So the frontier stands still until all of it has crossed, uncoded.
Late partitions [get more turns](../a-change-of-sender.md) for that, but only within a connection. Every region prefers its first relay for the same partitions,
so those of a lost relay all go to one receiver, and have a connection to themselves. A connection claimed more of the budget only if its sender fed a single region.
That limit is there for an origin's shared egress. The simulation's full meshes have two regions, and do not divide a budget among connections.

**Fix.** A relay's late partitions always raise their connection's weight, up to eightfold. A relay has no egress budget, so they take only from partitions of the same region.

**Cost.** Those wait longer meanwhile. A model that shares the links with others still claims only its share, so it gains nothing.

**Test.** `TestARelaysLatePartitionsClaimMoreOfALinkThoughItFeedsOtherRegions`.
