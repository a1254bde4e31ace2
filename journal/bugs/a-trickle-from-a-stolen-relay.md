# A stolen relay can hold a linked region with a trickle

**Open.** Given up for false Progress messages, and fixed for a comparison without end. It needs a relay that lies, which the four promises assume away. But it harms more than the thief's own region.

**How it shows.** A region's plan takes a partition through a neighbour, whose relay is in a thief's hands. The thief accepts, and sends one message a second and no row. The origin is heard throughout.

| the message | what the region does |
|---|---|
| a Progress that stands still | It goes round the thief, within one and a half targets. `TestARelayWhoseFrontierStandsStillIsPassedOver` shows that. |
| digests, without end | It used to stay, and refuse at the bound. Now it goes round: `TestARelayThatComparesWithoutEndIsPassedOver`. |
| a Progress whose mark says that nothing is being published | It stays, and takes itself to be fresh. |
| a Progress that moves the frontier over rows that were not sent | The same. |

`TestAStolenRelayCannotHoldALinkedRegionWithATrickle` has the last two, and is expected to fail.
A thief can also break each session, so that a new one begins at once. The region then stays, and refuses.

**Found by** the fix for [a relay that feeds nothing](an-offer-and-no-rows.md), as its limit.

**Cause.** A diversion waits for the opening comparison, since a move begins that again, and a sound one may be long. And rows, frontiers and marks are not signed, so each hop believes the one above it.

**What was fixed.** A relay that hears the origin [passes over](an-offer-and-no-rows.md) a neighbour whose comparison has lasted for a target, and at least a minute.
The origin's comparison may take any time, and no neighbour is tried again during another's. So a region on a thin link still finishes one.

**Its cost.** A sound neighbour that takes that long loses the partition for three targets, and the next sender has no bases. On a full link a region can pass its bound before the limit is reached.

**What was built, and failed.** The origin already sends each relay its newest version, under a seal. A relay noted when a seal came, and passed over a neighbour whose marks later said that its frontier, still below that version, was current.
That caught the third row in 7 s. But the thief need only say that the frontier has moved, which is the fourth: the relay then stayed for all three minutes, ready, with a frontier of 178 and rows of version 1. So the check took nothing from the thief, and was not kept.

No check of frontiers and marks can do better, signed or not, since the thief can pass on the true ones and keep back the rows. The region would have to compare its rows with the origin's all the time,
over the link that the route is there to spare. That is another design, and was not built.

**Until then,** [remove](../../docs/relays.md#remove-a-relay) the stolen relay, and restart the relays and hosts that imported through it on empty folders. A region with no link from another region is not exposed.
