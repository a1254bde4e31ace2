# Changing a region's relays while it serves

**The problem.** A restarted host answers once it has caught up with every relay that may have fed it, and it learns who those are from the relays. If the list can change,
a removed relay may have fed it rows that the others lack, or old relays that are cut off may tell it an old list. So hosts had to be stopped for a change.

| option | verdict |
|---|---|
| A host always waits for its frontier to pass its start | Safe, and simple. But that is 3 to 10 minutes on a full link for every restart, and for ever in a region that is cut off. |
| A host keeps the list on its disk | The disk may be old or empty. |
| Relays vouch for the list only on a lease from the origin | A region that is cut off could not restart a host. It cannot tell a cut from a cut with a change behind it, so the *new* relays must be the ones to wait. |
| Hosts take rows only from listed relays | Rows reach hosts through siblings too, and from a relay's disk, which may be newer than its saved catalog. Limiting who *imports* covers every path at once. |
| Relays agree on the change among themselves | Its outcome would not survive a region's loss of power. |
| **The origin records the change in stages, with both lists in force between, as Raft does for its members** | Chosen. [`change.go`](../internal/model/placement/change.go) has the four rules, and why they suffice. |

Only the last was built. Its price: if every relay of a shard is lost and none of their names is used again at its old address, the new ones wait out the bound.

The stage `Announced` was not in the first design. Without it, an old relay could confirm the change, restart, and be restored by the leader of a group that had not yet logged it.

## The budget

At first each listed relay had an equal share of the links out of its region, as before (9a933b4). In the lab, on a full mesh, one relay joining four raised the mean from 30 to 55 s in ten minutes:
it held a fifth of each link, and used none. New shards would have idled more than half. Now a share follows the partitions for which a relay is preferred. The same step then took the mean from 27 to between 32 and 37 s (one run each, with the mean not yet steady).

The simulation then found three ways for the shares to add up to more than the link. All had a relay that was removed, and did not know or was no longer counted.

| it could spend | how | cure |
|---|---|---|
| 1.02 | A removed relay kept the tenth that needs no backing, and relays that were cut off from it had stopped counting it | Only an importer keeps that part |
| 1.03 | One that had just started took itself for an importer, by its file | Only while it is connected to a node that would tell it otherwise |
| 1.40 | Two relays that were cut off together backed each other under the old list, while a third confirmed the change | A sibling's backing lapses 2 s after the last answer from another site |

We had thought of the third, and had argued that such relays would stop asking for backing once they had no source. They go on importing for some seconds.

## What was tried

Europe gained a relay, lost one, had a dead one replaced, and went from 2 shards to 3, in one run of 32 MB with two regions, on a busy machine.

| links | rows failed | fullest window | |
|---|---|---|---|
| direct, full | 0 | 0.984 | 0.7% more bytes crossed |
| a mesh at 0.6, full | 175,160 | 0.978 | Asia refused one shard twice, for some minutes each, as Europe changed its shards |
| a mesh at 0.8 | 0 | 0.982 | the worst row was 739 s old, and 9% more bytes crossed |

No answer was wrong, but the refusals were [a bug](bugs/full-mesh-changes-relays.md). A full mesh loses on three counts: a new importer has none of the other region's bases, the links pause for 2 real seconds at each change of list,
and on links as thin as these (0.64 Mbit/s) the floors of ten relays take a quarter. We did not find out how much of it would remain at full size.

2,000 seeds of random changes among the other faults pass. Scripted stories in `internal/simulation` catch each weakened rule. Random faults are much less likely to: in 100 seeds they caught a host that ignores joining relays twice,
new relays that take over unconfirmed once, and the other two never.
