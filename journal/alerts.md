# Alerts that a region can raise alone

**Problem.** The worst thing that Freshet does by design is to refuse all lookups in a region that is cut off.
That is just when the origin knows least about the region.

**Options.** Only the second was built.

- Export `Status`'s warnings from the origin, with a rule for each. Page and alerts could never disagree, but
  a scrape would wait for a hung sibling, and of a cut region there would be nothing but "silent".
- Each node exports only what it knows, to a Prometheus in its own site. The origin says that a region is silent, and the
  region says how near the bound it is. Nodes export their target and bound, so no rule holds a copy of them.

**Whose age?** The worst host's would page for one sick machine in 500. The relays' is missing when they are down, which is when hosts age.
A high quantile of hosts misses one late partition of 24. So it is the worst relay or the median host, whichever is worse.

**Tests.** `promtool` checks the rules against series that we wrote, so it cannot notice a metric that was renamed.
`TestAlertsFollowTheFaultsOfARealCluster` has a real Prometheus scrape a real cluster with the shipped files. It finds each metric that a rule
names, and then cuts and kills, and requires exactly the expected alerts at each step. It sees the conditions of 11 of the 16 come true, and does not wait out their delays.
`MembersDiffer`, `RowsMended`, `BudgetExceeded`, `FeedMemoryFull` and `CertificateExpiring` have fired only in `promtool`.

**A rehearsal in real time.** We followed [the guide](../docs/guide.md) in five sets of namespaces, each with its own systemd, and cut Europe off for 17 minutes.
One Prometheus saw all sites, with the shipped intervals and delays. The trainer was idle; on a full link a region starts out older, and has less time.
Looking every 10 seconds:

| after | |
|---|---|
| 83 s | `RegionSilent` fires |
| 679 s | `TargetMissed` |
| 771 s | `BoundNear` |
| 895 s | hosts refuse |
| 946 s | `RowsUnserved` |
| the mend | hosts answer within 10 s, and those alerts are gone within 30 |

**Getting `promtool`.** Pinning it with the other Go tools would be neatest, but it took 12.5 minutes of CPU to fetch and build.
Unpacking Debian's takes 5 seconds and no root.
