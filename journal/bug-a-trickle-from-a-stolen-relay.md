# A stolen relay can hold a linked region with a trickle

**Open.** It needs a relay that lies, which the four promises assume away. But it harms more than the thief's own region.

**How it shows.** A region's plan takes a partition through a neighbour, whose relay is in a thief's hands. The thief accepts, and sends one message a second and no row. The origin is heard throughout.

| the message | what the region does |
|---|---|
| a Progress that stands still | It goes round the thief, within one and a half targets. `TestARelayWhoseFrontierStandsStillIsPassedOver` shows that. |
| digests, without end | It stays, and refuses at the bound. |
| a Progress whose mark says that nothing is being published | It stays, and takes itself to be fresh. |

`TestAStolenRelayCannotHoldALinkedRegionWithATrickle` has the last two, and is expected to fail.

**Found by** the fix for [a relay that feeds nothing](bug-an-offer-and-no-rows.md), as its limit.

**Cause.** A diversion waits for the opening comparison, since a move begins that again, and a sound one may be long. And rows, frontiers and marks are not signed, so each hop believes the one above it.

**Why it is not fixed.** A time limit on comparisons would close the second row, and could keep a region on a thin link from ever finishing one. It would take nothing from the thief, who does more harm with the third.
Signed marks would not be enough for that either: the thief can pass them on, and say that the frontier has moved. The region would have to compare its rows with the origin's all the time,
over the link that the route is there to spare. That is another design, and was not built.

**Until then,** [remove](../docs/relays.md#remove-a-relay) the stolen relay, and restart the relays and hosts that imported through it on empty folders. A region with no link from another region is not exposed.
