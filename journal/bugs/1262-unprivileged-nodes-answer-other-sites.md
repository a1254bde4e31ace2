# As shipped, with no capabilities, nodes answered other sites

**Fixed.** Found by a model that checked Freshet's assumptions about the world outside it.

**How it showed.** Nodes ran as the systemd unit and the chart run them, with no capability. A host answered all 2,900 probes from another site, and its refusals took 253% of the link's budget by the kernel's counters. Status said "All is well."

**Cause.** Since mid-2026, Linux wants `CAP_NET_ADMIN` for a filter on a TCP socket. The failure was only logged, and every test ran as root.

**Fix.** The filter now [steers callers to a deaf second listener](../a-deaf-listener.md), which needs no capability. So the unit and the chart are unchanged. If that fails too, status says so. The audit now runs every node with no capabilities.

**Tests.** `TestAPortIgnoresOtherSitesWithNoCapability` drops its thread's capabilities. With the old kind of filter, the other site's client was answered.
`TestAPortThatCannotIgnoreOtherSitesSaysSoAndAnswersItsOwn` has the warning, and `TestTwoNodesCannotShareAPort` guards against what the new design could have broken.
