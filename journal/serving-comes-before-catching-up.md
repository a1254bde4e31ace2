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

**What it costs.** Where the serving regions need nearly all of the egress to meet their target, one that has passed the bound gets only its floor, and may not return until the load falls. Before, all of them refused.
