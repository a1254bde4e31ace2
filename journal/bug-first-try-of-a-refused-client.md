# A refused client's first try is in no budget

**Open.** Twenty Readers in Asia started at once, each given Europe's two relays beside their own. A full link of 1 Mbit/s carried 1.06 of its budget in that window, and 0.98 afterward.

**Found by.** The author of the fix for [Readers that redialled](bug-refused-reader-redials.md), on running the tester's case again.

**Cause.** A client sends about 2 KB to begin TLS before it can learn that the node is in another site. It is not a node, and has no share of any budget.

**Tried.** Readers no longer try again, which took the same case from 2.04 to 1.06. No node can stop the first try. To avoid it, give each client only the addresses of its own site.

**Test.** `TestTheFirstTriesOfRefusedReadersFitInWhatABudgetLeavesSpare`.
