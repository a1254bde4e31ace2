# A region refused beside idle bandwidth

**Fixed,** in the three cases that were found. No answer was wrong.

**Found by** a model that tested links on real processes. The rates are the kernel's counters.

| how it showed | cause | fix | before | after |
|---|---|---|---|---|
| Six partitions in five groups | An origin node's share counted its groups. | It counts their partitions. | refused after 76 s, with the link 72% used | under 1 s old, 78% used |
| Another region's link slows, and that has 16 relays. | Each stalled connection held some of the egress's bytes in flight. | Under the egress, a link's connections count as one. | 3.2 of 4.7 Mbit/s; refused after 97 s | 4.6 Mbit/s; under 1 s old |
| A layer in a mesh of three shards | A relay could rent only from its sibling. | The witness [brokers](../../internal/feeding/share/broker.go) the shares of other shards. | 27% of the link; not ready at 91 of 100 probes | 71%; at none |

## Options for the bytes in flight

A plain cap for each link lets two dead relays' connections stop a sound one beside them: it had 46% of the egress in the simulation. So each connection counts for no more than the one that asks has.
Where several regions have connections, one link can now have four fifths of the allowance, as one connection always could.

## Options for the layer

| option | why not |
|---|---|
| Take late layers from the origin | That is a second copy through the egress, and a diversion ends after three targets, so the layer would be late again. |
| Connect every relay to every other | With 24 shards that is over a thousand connections, for a rare need. |
| Have the witness move a share by its vote alone | The owner can be backed by its sibling instead, so it must consent. |
| **The owner releases a part to the witness, which rents it out** | Kept. A release lasts two terms, since it spans two exchanges of pings. |

**Cost.** While a layer is late, the other shards' rows can wait for a quarter of the target, as a sibling's could already. A dead relay's share passes to its sibling up to 1.5 s later.
Where more than two relays import, one that has started keeps to a third of its share for 4 s, and not 2. A node that does not know the new header grants and rents nothing, so the protocol's number stands.

**What is left.** [Late rows do not borrow](1860-late-rows-do-not-borrow.md).

**Tests.** `TestASlowLinkWithManyConnectionsLeavesTheEgressToAnother` and `TestALateLayerGetsWhatOtherShardsCanSpare` failed without their fixes. `TestStalledConnectionsDoNotStopASoundOneOnTheirLink` failed with a plain cap.
`TestBrokeredPartsHaveOneSpenderThroughFaults` adds up eight relays' shares at every step. It failed with an owner that spends what it releases, and with a witness that rents without its vote.
`TestARestartedOwnerWaitsOutWhatItMayHaveReleased` failed with the shorter wait. `TestAGroupsPartFollowsItsPartitions` is of a new function, so only the run above shows that the origin uses it.
