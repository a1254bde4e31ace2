# After flipped bits a node or region stayed mute

**Fixed in part.** A node whose copies hang now exits, and so does one whose catalog is damaged. One that is mute in another way is still not noticed.

**Found by** a model that read the journal for known faults.

**How it showed.** In 5 of 68 rounds of `TestRandomFlipsGiveNoWrongAnswer`. [More](../random-flips.md).
It did not repeat in 50 more rounds before any fix: 5,000 flips, 31 crashes, 147 repairs, and no wrong answer among 95.7 million.

**Cause.** Those five were not traced. In two, lookups timed out, as they would behind a lock with a flipped bit. No node watched for that, and `/livez` takes no lock.

**Fix.** A node's tick takes every copy's lock. If one lasts for 2 minutes in which the process runs, the node [exits](../../internal/network/link/ticks.go) with its stacks, so that its supervisor starts it again.

A flip in a table's name made a host refuse that table for good, since no sender replaces a catalog of the same revision.
A relay or host now hashes its catalog each second, and stops cleanly if the hash has changed.

An origin node does the same, and checks one group's catalog each second too. Exiting was not enough there: a checkpoint would have saved the damaged
catalog under a good checksum. So an image compares the hash once it has written its summary. An amendment in the second before the check can still copy the damage.

**What is left.** A flip in memory that nothing checks can make a node refuse for good: the runtime, or the tables of TLS. No test shows that.

**Tests.** `TestANodeIsHungOnlyOnceATickNeverEnds` and `TestAHostAnswersAgainOrExitsAfterABitFlipsInATablesName`. For the origin, `TestAnOriginNodeTakesRowsAgainOrExitsAfterABitFlipsInATablesName` and `TestACatalogWithAFlippedBitIsNotSaved`.

**Cost.** A host that exits as hung saves no rows. The catalog is encoded once a second, and twice on an origin node, which was not timed.
