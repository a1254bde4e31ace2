# A slow model's layer takes the room that a fast model's needs

Found by a model that tested [the fix of 1600](1600-a-slow-model-holds-up-a-fast-ones-layer.md).

**How it shows.** As in that bug, but the relays had only about 5 MB beyond the second copy, and the fast model's layer had 2.5 to 5 MB. In four of five runs it was refused memory again and again, and its partition became up to 60 s stale under a bound of 15 or 20 s.
The link was near its limit in those runs, and the model was also refused in some with no memory limit. So only the logs, and the test below, show that memory is a cause.

**Cause.** The slow transfer holds the one spare copy for longer than the fast model's bound. Since [the fix of 1543](1543-layers-under-way-stop-growing-rows.md), only a layer of a 32nd of the margin may dip beside it, where one of half the margin could before.

**Fix.** Slower transfers leave a claim a quarter of the margin to dip into, which is 8 MB and 0.75% of the limit. Rows keep the other quarter, so bug 1543 does not come back. These were not built:

| option | why not |
|---|---|
| Keep room for the fast model's layer | The slow layer then never fits. |
| Give the slow transfer up | It would start over at each version of the fast layer, and never end. |
| Let such a claim use the whole dip | Tried. Two fast models then keep the node at the depth where rows stop, and `TestFastModelsBesideASlowTransferDoNotStopRows` fails. |

No rule helps a larger layer, so the manual asks for a second copy of each model's largest.

**Test.** `TestASlowModelsTransferLeavesRoomForAFastOnesLayer` was an expected failure. The fix has not been run on the real programs, where the link hid the cause.
