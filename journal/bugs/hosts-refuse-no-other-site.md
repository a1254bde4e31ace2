# A plain host served callers of another site, outside the budget

**How it showed.** A machine in the training site called a plain host in Europe, and was answered. A relay would have refused it.

**Found by.** The author of the fix for [bug 68](68-uncounted-traffic.md), who listed it as a limit.

**Cause.** A host has no file, so it did not know where the sites are.

**Fix.** A host asks its relay for each site's networks and subnets, along with the description that it gets about twice a minute, and refuses the callers that the relay would.
The relay sends subnets and not names, so that thousands of hosts look nothing up.

**Tests.** `TestAPlainHostRefusesACallerOfAnotherSite`, which needs root.

**Cost.** `Describe` has two new fields. Behind a relay of an earlier release, a host refuses nobody. Lookups, scrapes and probes that used to reach a host across a link are refused.
A stolen relay can have its region's hosts refuse their own clients, until they ask another relay. A host has no share of a link, so [its refusals were in no budget](callers-in-no-budget.md).
