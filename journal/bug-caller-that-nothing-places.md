# A caller that nothing placed was served, outside the budget

**How it showed.** An export was run in a region, on a machine outside the subnets of the listed nodes, with no `networks` in the file. It took 18 times the budget.

**Found by.** The author of the fix for [bug 68](bug-68-uncounted-traffic.md), who listed it as a limit.

**Cause.** A node refused only the callers that it could place in another site, and guessed that the rest were in its own.

**Fix.** It serves only those that it can place in its own site. The error and the node's log say to add the address to `networks`. One network may be listed under several sites, so that a machine which is in none of them can be let in.

**Tests.** `TestAnExportFromAMachineThatNothingPlacesStaysWithinTheBudget`, and without root `TestACallerThatNothingPlacesIsInNoSite`.

**Cost.** A site whose trainers, hosts, rankers or probes are outside the /24 of its listed nodes now needs `networks`, and they are refused until it has them. That applies to an upgrade too, and [the guide](../docs/guide.md#7-upgrade) says so.
So does a node whose calls leave from another subnet than its listed address. Without `networks`, moving a region's relays to another subnet shuts out the old one.

**Not chosen.** To refuse such callers only once a site has `networks` would spare those upgrades, and leave the promise broken by default. To charge their calls to the links cannot work: a trainer sends more than any link's budget.
