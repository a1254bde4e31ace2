# A node's replies to refused callers are charged to no budget

**Open.**

**Found by** a model that read the documents for faults stated as limits.

**How it showed.** Each first try from another site costs about 2 KB on top of the budget.

**Cause.** The handshake comes before the refusal, and no reserve is kept for it.

**What was tried, and what is left.** Nothing was built. The replies were not measured apart from the callers' own packets, which no node can stop.

**Test.** `TestTheFirstTriesOfRefusedReadersFitInWhatABudgetLeavesSpare` is expected to fail, but counts only the callers' bytes. The replies have no expected failure of their own.
