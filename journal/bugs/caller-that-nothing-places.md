# A caller that nothing places is served, outside the budget

**Fixed:** [such a caller is now always refused](../budgets-by-default.md). What follows is from when we had given that up.

**How it shows.** An export is run in a region, on a machine outside the subnets of the listed nodes, with no `networks` in the file. It takes 18 times the budget.

The same once held for [any caller of a new host](new-host-places-no-caller.md).

**Found by.** The author of the fix for [bug 68](68-uncounted-traffic.md), who listed it as a limit.

**Cause.** A node refused only the callers that it could place in another site, and guessed that the rest were in its own.

**Fix.** A site that is given `networks` serves only the callers that it can place in itself. The error and the node's log say to add the address.
One network may be listed under several sites, so that a machine which is in none of them can be let in.

**Cost.** A file whose `networks` leave out some of a site's machines used to work, and now shuts them out. [The guide](../../docs/upgrade.md) says to check before an upgrade.

**What was tried.** We refused such callers whatever the file said, and the test passed. But no scenario of the audit could then start, since its clients are in no node's subnet.
Nor could any cluster whose file is from before `networks`, unless all its trainers and rankers shared a /24 with its nodes. That is worse, so it was undone.

**Why the rest cannot be fixed.** Without `networks`, a node sees the same of a trainer in its own site's next subnet as of an export in a region: an address that its file does not mention. It must serve the first.
Round trips and hop counts would be guesses, and a wrong one stops a trainer. To charge such calls to the links cannot work, since a trainer sends more than any link's budget.

**Tests.** `TestACallerThatNothingPlacesIsInNoSite` shows the fix, and `TestASiteThatIsGivenNoNetworksServesACallerThatNothingPlaces` its limit.
`TestAnExportFromAMachineThatNothingPlacesStaysWithinTheBudget` is expected to fail.
