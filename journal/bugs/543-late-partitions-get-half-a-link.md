# The partitions of a lost relay get only half of the link, however late they are

**Fixed in part.** A link that is past its target already can still refuse when its sender changes.

**Found by** a model that played the lab's `lost-relay`.

**How it showed.** At 32 and 64 MB, the other regions [refused](304-failures-that-were-discarded.md) soon after the lost relay came back.

**Cause.** A new sender does not know when each row of the backlog first changed. So the frontier stands still until all of it has crossed, and uncoded if the old sender has died.
Late partitions [get more turns](../a-change-of-sender.md) for that, but only within a connection. Every region prefers its first relay for the same partitions,
so those of a lost relay all go to one receiver, and have a connection to themselves. A connection claimed more of the budget only if its sender fed a single region.
That limit is there for an origin's shared egress. The simulation's full meshes have two regions, and do not divide a budget among connections.

**Fix.** A relay's late partitions always raise their connection's weight, up to eightfold. A relay has no egress budget, so they take only from partitions of the same region.

| `lost-relay --shards 1`, one run each | before | after |
|---|---|---|
| 64 MB: the stalest row as the relay returns; its peak after that, in model seconds | 597; 779 | 573; 689 |
| 32 MB | refused | **refused** |

The first run had busier cores, so not all of that gain may be the fix's. We first took a row of 874 s during the fault for this bug. That was the isolated relay itself, serving up to its bound.

**What is left.** At 32 MB a link has 33 KB a second. The lost relay's floor and the tenth that it never lends are a sixth of that, so the mesh passes its target while the relay is away, and stood at 681 s.
That leaves too little time for the whole backlog. The handover of bases could carry each row's floor too, so that the frontier moved meanwhile. A promise would then rest on the handover, and there was no time to try it.

**Cost.** The region's other partitions on that link wait longer while some are late. A model that shares the links with others still claims only its share, so it gains nothing.

**Tests.** `TestARelaysLatePartitionsClaimMoreOfALinkThoughItFeedsOtherRegions`. `TestALinkThatIsPastItsTargetMeetsTheBoundThoughItsSenderDies` is expected to fail.
