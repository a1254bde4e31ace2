# Idle and dead relays kept their part of the way back

**How it showed.** In a region with only a link to the origin, listing 48 relays for new shards halved what the two old ones took in. With a tenth of the budget on the way back, one relay's death cost a third of the link.

**Found by.** The review that made the list of known bugs.

**Cause.** A relay may read twelve times what it may send, since it must acknowledge it. In such a region each listed relay had a fixed, equal part of the way back, whatever its job.

**Fix.** The special case is gone. Every region divides its links by partitions and [lends](../lending-a-relays-share.md) them, as a mesh did. The simulation now checks the loans of direct regions too.

**Tests.** `TestTwoRelaysStillFillTheLinkWhileRelaysForNewShardsAreListed` and `TestASiblingFillsALinkWhoseWayBackHasATenthOfItsBudget`.

**Cost.** Pings to direct regions carry votes. A relay without a lease, as for two or three seconds after its start or a change of relays, has a tenth of its equal part and its floor.
