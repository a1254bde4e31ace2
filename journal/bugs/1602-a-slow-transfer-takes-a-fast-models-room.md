# A slow model's layer takes the room that a fast model's needs

**Open.** Found by a model that tested [the fix of 1600](1600-a-slow-model-holds-up-a-fast-ones-layer.md).

**How it shows.** As in that bug, but the relays had only about 5 MB beyond the second copy, and the fast model's layer had 2.5 to 5 MB. In four of five runs it was refused memory again and again, and its partition became up to 60 s stale under a bound of 15 or 20 s.
The link was near its limit in those runs, and the model was also refused in some with no memory limit. So only the logs, and the test below, show that memory is a cause.

**Cause.** The slow transfer holds the one spare copy for longer than the fast model's bound. Since [the fix of 1543](1543-layers-under-way-stop-growing-rows.md), only a layer of a 32nd of the margin may dip beside it, where one of half the margin could before.

**Attempt.** The fix of 1600 helps only a layer that has room. These were not built:

| option | why not |
|---|---|
| Keep room for the fast model's layer | The slow layer then never fits. |
| Give the slow transfer up | It would start over at each version of the fast layer, and never end. |
| Let a claim dip by what is under way at its own target or a shorter one | This is the one to try. It helps layers of up to half the margin. But two models could then keep the node at the depth where rows stop, which was bug 1543. |

No rule helps a larger layer, so the manual now asks for a second copy of each model's largest.

**Test.** `TestASlowModelsTransferLeavesRoomForAFastOnesLayer` is expected to fail.
