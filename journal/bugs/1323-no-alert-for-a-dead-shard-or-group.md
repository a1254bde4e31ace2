# No critical alert fired when a whole shard or group was down

- **Found by** a model that ran the shipped rules in real Prometheus servers.
- **How it showed.** Both relays of one of two shards died, and every lookup failed for 165 s. Or a group's three members died, among nine nodes, and every publish failed. Only the warning `FreshetNodeDown` fired, though status said CRITICAL.
- **Cause.** Each rule needed a metric from the nodes that had died.
- **Fix.** The leader of group 0 exports status's critical warnings, and `FreshetStatusCritical` pages on them. `FreshetNoLeader` also compares the groups that any node reports with `freshet_groups`.
  Two refusals by a cluster whose nodes are all up had only been warnings: of new ids, and of a table whose first load has stopped. They now raise `FreshetRefusing`. [The design](../status-judges-by-outcomes.md) has the options.
- **Tests.** `TestAlertsNeedNoMetricFromAShardOrAGroupThatHasDied` runs a real Prometheus. It fails if either rule is taken out. Its first version did not: it took the moment in which the followers had outlived their leader for the alert. `alerts_test.yaml` has the delays.
