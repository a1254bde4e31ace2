# A plain host's replies to refused callers are charged to no budget

**Fixed:** a client of another site now [gets no answer](../no-answer-for-other-sites.md). That is the second of the fixes that were weighed below. We had missed that a client which gets no answer to its SYN sends nothing else.

**Found by** a model that read the documents for faults stated as limits.

**Ruled out.** An origin node or relay refuses before any TLS handshake, and charges the connection and the refusal to the caller's link: `TestAClientOfAnotherSiteIsToldWhereToRun`.

**What was left.** A plain host has no share of a budget to charge, and a caller that is in no site has no link. After 20 refusals an address gets no answer for a minute. A reserve for that was not tried: nothing bounds the number of hosts or callers.

Two other fixes were weighed, and not built. A limit on all of a host's refusals would still be multiplied by the hosts.
A host could drop every SYN from another site's `networks`, but a misdirected client would then time out and never be told why.
Neither keeps the link within its budget, since the same callers' first packets cross it uncounted.

**Test.** `TestAPlainHostsRefusalsOfManyMachinesStayWithinTheBudget` failed before: 40 machines took a link of 100 kbit/s to 3.7 times its budget.
`TestTheFirstTriesOfRefusedReadersFitInWhatABudgetLeavesSpare` counts the callers' bytes.
