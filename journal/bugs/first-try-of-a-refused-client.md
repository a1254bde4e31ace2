# A refused client's first try is in no budget

**Fixed in part:** such a client now [gets no answer](../no-answer-for-other-sites.md), so only its SYNs cross, and the test passes. What follows is from before that.

No fix is possible in the nodes or the clients. Twenty Readers in Asia started at once, each given Europe's two relays beside their own. A full link of 1 Mbit/s carried 1.06 of its budget in that window, and 0.98 afterward.

**Found by.** The author of the fix for [Readers that redialled](refused-reader-redials.md), on running the tester's case again.

**Cause.** A client sends about 2 KB to begin TLS before it can learn that the node is in another site. It is not a node, and has no share of any budget.

**Tried.** Readers no longer try again, which took the same case from 2.04 to 1.06. A node now [stops answering](callers-in-no-budget.md) a caller that keeps trying, after about 10 KB of refusals, unless it has a listed node's address.

**Why nothing can help.** A client that starts with only an address knows nothing of the sites, and must send to learn: it cannot tell a node of its own site, which it must call, from one of another.
So each sends at least a SYN, which has crossed before any node hears of it. Nothing limits how many start at once, so no slack that a budget keeps is enough. A smaller first message would only raise that number.
Only a firewall in the caller's site can stop them. Give each client only the addresses of its own site.

**Test.** `TestTheFirstTriesOfRefusedReadersFitInWhatABudgetLeavesSpare`.
