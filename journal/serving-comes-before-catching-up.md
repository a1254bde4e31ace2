# Serving comes before catching up

**The problem.** Under a shared `egress`, a region that returned or reloaded made a healthy one refuse ([bug 1261](bugs/1261-a-catch-up-starves-a-serving-region.md)).
Bandwidth was divided by who had a backlog, and a region that catches up has one in every partition of every model. Each place had its own guard against that, and none asked what the healthy region needed.

**The rule** is [`precedence`](../internal/feeding/precedence/precedence.go). A feed is *catching up* while its receiver's gate would be shut, which its sender works out from the oldest row that waits.
Those feeds get what is left after 1.25 times the rate that the serving ones need for their target, and at least a floor. It only changes weights, so no byte goes unused and the budget's accounts are untouched.

| where | who yields | its floor |
|---|---|---|
| a node's egress | regions that catch up. They also never outweigh their equal part | an eighth of the equal part, and more while some of the region serves |
| a node's link | shards and partitions that catch up | the equal part |
| a connection | models that catch up, while their backlog sets new lows | an eighth of the equal part |
| the origin's nodes | those that feed a catch-up lend their egress to one whose layers another region needs | a quarter of the node's share |

## Options

The first four were rejected on paper, by the case given.

| option | outcome |
|---|---|
| Serving feeds always go first | On a full link they always have a backlog, so a returning region would get only the floor, for ever. |
| Serving feeds go first while they are fresh | During the cut the healthy region had the whole egress, and may be fresh only at 90% of it. The same trap. |
| Raise the weight of any feed that is short of its need | It would change every full link, and a region that is back from a short cut needs everything at once. Lowering only those who catch up changes nothing in a healthy cluster. |
| One low floor everywhere | On a link that is past its target, a partition that passed the bound after a failover would stay there. Its region refuses anyway, so starving it helps nobody. |
| Yield only to the need | Built first. With four models the healthy region served, but sank from 0.3 s to 15.9 s of its target of 16, since rows are left until their deadline. |
| **That, and never more than the equal part of the egress** | Kept. |
| A model yields whenever its backlog has lately shrunk | Built first, with the trend that connections keep already. A new peak reset that, so a model that was trained at 93% of its share lost 11 MB in a minute. Now only a new low counts. |

**A wrong guess.** We expected the headroom to keep a pressed region well inside its target. It keeps it at its deadline, which is 97% of the target, because the scheduler spends the extra on newer rows.

**What it costs.** Where the serving regions need nearly all of the egress to meet their target, one that has passed the bound gets only its floor, and may not return until the load falls. Before, all of them refused in a narrow mesh. On direct links all could serve, so there it is [a new bug](bugs/1980-a-region-stays-out-under-a-full-egress.md).

## In the lab

One run each, with one shard and 16 MB, two at a time on five cores. "Before" is c18d1f92.

| scenario | figure | before | after |
|---|---|---|---|
| `direct`, speed 8, 10 minutes | mean staleness | 17.86 s | 17.95 s |
| `mesh`, the same | mean staleness | 0.137 s | 0.133 s |
| `models-storm`, speed 20, cores 91% busy | the other region's rise; its stalest row; ready after | 5.3 s; 432 s; 728 s | 0.6 s; 432 s; 835 s |
| `shared-egress-storm`, speed 15, a warm-up of 10 minutes | the others' rise; ready after | 46%; 403 s | 44%; 428 s |
| the same at speed 18, with the usual warm-up | the same | 14%; 433 s | 13%; 449 s |

`models-storm` passes before the change too, and only its target tells the two apart. A first version, with 6 budgets and not 16, was past the bound before its fault, before and after.
`shared-egress-storm` misses its limit of 10%. With the short warm-up, staleness was still rising when the fault began, which spoils that figure, and also made `storm` miss it at 24%.
With two regions, `storm` was ready after 1,100 s at 32 MB. At 16 MB and speed 20 the rise was 5%, but the region was not ready 28 minutes after its cut. That size has [failed so before](tries-against-relays-and-hosts.md), and was not run on the old code here.
