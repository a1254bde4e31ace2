# A full mesh can pass the bound while a region changes its relays

**Fixed** for a full link from the origin, as `TestAFullMeshMeetsTheBoundWhileARegionReplacesItsRelays` shows. A [full link between regions](#a-full-link-between-regions) was [fixed later](264-mesh-refuses-during-a-change-of-relays.md). The lab's run was not repeated.

**How it shows.** A region that feeds another replaces its relays, or changes its shards, while the links have no room to spare. The other region falls past the bound, and refuses until it has caught up.
No answer is wrong. In the lab, a mesh at 0.6 refused one shard twice, for some minutes each, and one at 0.8 did not.
In the test, a host that refuses nothing without the change refuses for a quarter of a bound.
The simulation has a fixed seed and no clock, so that is the same in every run. It shows at 2,900, 3,000 and 3,100 bytes a second, for 1.1 to 1.8 s, and any one of those is enough.
At 2,800 the host refuses without the change too, and from 3,200 not at all.

**Found by** the author of [changes of relays](../changing-relays.md#what-was-tried), in that run.

**A wrong guess.** We blamed the bases that a new importer lacks for the other region, and meant to hand them over. A trace of each feed's backlog showed that the link
between the regions was nearly idle in the test. It was the link *from the origin* whose backlog jumped, from 6 KB to 11.

**Causes.**

1. **The rows in flight were lost.** The old relay heard of the change from an idle origin node, ended its session at once, and discarded what was on its way. The sender had dropped those rows' bases.
   So they crossed again at five times the size, and already overdue.
2. **Four whole catalogs crossed every connection,** one for each stage, ahead of the rows. That delayed even a partition that the changing region never carried.

**Fix.** The old relay [drains its session](../../internal/feeding/importer/handover.go) until the sender ends it, and the new one waits for that.
Between sites, a catalog is [deflated against the one before](../../internal/feeding/replica/catalog_change.go).

| at 3,000 bytes a second | the host refused for |
|---|---|
| before | 1.16 s |
| tried: draining until *any* catalog comes from the sender. That of the stage before was still on its way. | 1.44 s |
| draining | 0.24 s |
| and deflating | 0, and so at the test's other rates |

The first line is from before the backlog was rewritten. Keeping each base until its row is acknowledged would cover failures too, but would cost every row a second visit. It was not built.

**A check that was replaced.** The simulation's `checkImports` failed as soon as a relay had a session that its own catalog did not allow, and a drain is just that.
What the stages need is that it takes no row from after its *sender* heard of the change. The check now allows only a session that began while the relay was an importer,
whose sender has sent no such catalog yet, and for a second. `TestARemovedRelayTakesNoRowThatFollowsTheNews` is unchanged.

**Cost.** A new importer waits up to 2 s for an old one that is slow to hear of the change. Each connection between sites keeps the last catalog that it received.

**What a change still costs.** [That entry](../changing-relays.md#what-was-tried) names three things that the test does not have: a new importer sends its neighbours' backlog without bases,
the links out of the region pause for 2 seconds, and each listed relay has a floor. The first is what the loss of a relay costs too, and links between regions need slack for it.

## A full link between regions

`TestAFullLinkBetweenRegionsMeetsTheBoundWhileItsSenderIsReplaced` still failed. It has the same load, but the links from the origin have room, so the backlog is at the east's importer. The bound is 6 s.

| bytes a second between the regions | the west's greatest age, with no change | with the change | it refused for |
|---|---|---|---|
| 2,600 | 4.7 s | 14.0 s | 11.1 s |
| 3,200, as in the test | 3.9 | 11.0 | 7.3 |
| 4,000 | 3.0 | 6.6 | 1.6 |

So a link can meet its target with a quarter to spare, and still lack the slack. These rows are five times as large without their bases, where the reference workload's are about twice.

**Why it was not fixed then.** A joining relay copies its sibling's newest rows, so the older values that the west holds never pass through it. Neither way round that is small, and neither was built:

- The old importer sends its successor the bases. That takes a new message, and a check of values that no comparison covers.
- The joining relay keeps a feed to the west on standby, as an origin's followers do, and takes over only once that is warm. It needs notes of what has been delivered, and a change would last a target longer.
