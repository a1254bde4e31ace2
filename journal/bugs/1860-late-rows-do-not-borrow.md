# Late rows do not borrow an idle share

**Open.** No answer is wrong.

**Found by** reading, while [bug 1266](1266-a-region-refuses-beside-idle-bandwidth.md) was fixed. It has been shown only in the simulation of the budget.

**How it shows.** An origin node whose rows are past their target keeps to its third of a link, while the other nodes are idle. Rows hash evenly, so that takes a model whose bytes are mostly in a few rows.

**Cause.** A node asks to borrow only for dense layers, and so does a relay.

**No fix was tried.** Asking for rows too is one line, since the pool knows their need. But a lender gives up everything until its own rows have waited for an eighth of the target, and a node on a slow path
would borrow what it cannot use. A lender should first keep what it has lately used.

**Test.** `TestLateRowsGetWhatTheOtherNodesCanSpare`, which is expected to fail.
