# A plain host's replies to refused callers are charged to no budget

**Open.** It is ruled out for origin nodes and relays.

**Found by** a model that read the documents for faults stated as limits.

**Ruled out.** An origin node or relay refuses before any TLS handshake, and charges the connection and the refusal to the caller's link: `TestAClientOfAnotherSiteIsToldWhereToRun`.

**What is left.** A plain host has no share of a budget to charge, and a caller that is in no site has no link. After 20 refusals an address gets no answer for a minute. A reserve for that was not tried: nothing bounds the number of hosts or callers.

**Test.** `TestTheFirstTriesOfRefusedReadersFitInWhatABudgetLeavesSpare` is expected to fail, but counts only the callers' bytes. The hosts' replies have no expected failure of their own.
