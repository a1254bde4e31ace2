# 1971: A full node freed nothing while it was being sent deletes

Found by a model that [tested the fixes to memory](../tries-against-tombstones-and-full-nodes.md), with the test of churn. It came with the fix of bug 1284, and was never released.

**How it showed.** Seven nodes shared one busy core. After a cut and a mass delete, a full relay kept over 40 MB of deleted rows for half a minute, under a bound of 10 s, and had no room for new rows meanwhile. In one run of three, the region was still refusing a minute after the faults had ended.

**Cause.** A copy does not compact while one of its sessions is comparing. A session for deletes alone never leaves that state, and a full copy opens one after another, with each of its senders. A build that logged each wait showed those sessions as the only obstacle in 43% of the full hosts' ticks, and 18% of the full relays'. The share grows with the time that a session takes, so it is small on idle machines.

**Fix.** Such a session no longer holds compaction up. It makes no survey, and finds every row by its key. The sender's end already had that exception.

**What is left.** A relay still does not compact while a host or its sibling compares with it, as in 24% of those ticks. That ends with the comparison.

**Test.** `TestAFullCopyFreesDeletedRowsWhileMoreDeletesAreOnTheirWay`, which was seen to fail without the fix.
