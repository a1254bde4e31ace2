# For `promtool test rules`. A sample is a minute. Each test has a case that must fire beside one that must not.
rule_files: [alerts.yaml]
evaluation_interval: 30s

tests:
  - name: a region ages past the target and toward the bound; a relay without a proof does not count
    interval: 1m
    input_series:
      - {series: 'freshet_staleness_target_seconds{site="eu"}', values: 600x20}
      - {series: 'freshet_staleness_bound_seconds{site="eu"}', values: 900x20}
      - {series: 'freshet_frontier_age_seconds{job="freshet-relay", site="eu", instance="r1"}', values: 0+60x20}
      - {series: 'freshet_frontier_age_seconds{job="freshet-relay", site="eu", instance="r2"}', values: Inf Inf Inf Inf}
    alert_rule_test:
      - {alertname: FreshetTargetMissed, eval_time: 2m}
      - {alertname: FreshetTargetMissed, eval_time: 10m}
      - alertname: FreshetTargetMissed
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, site: eu}
            exp_annotations:
              summary: "eu is 12m 0s behind, over its target."
              runbook: docs/runbook.md#freshettargetmissed
      - {alertname: FreshetBoundNear, eval_time: 12m}
      - alertname: FreshetBoundNear
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: critical, site: eu}
            exp_annotations:
              summary: "eu is 13m 0s behind. At the bound it refuses lookups: move its traffic."
              runbook: docs/runbook.md#freshetboundnear

  - name: each model goes by its own bound
    interval: 1m
    input_series:
      - {series: 'freshet_model_staleness_target_seconds{site="eu", model="ads"}', values: 120x5}
      - {series: 'freshet_model_staleness_bound_seconds{site="eu", model="ads"}', values: 300x5}
      - {series: 'freshet_model_staleness_target_seconds{site="eu", model="video"}', values: 600x5}
      - {series: 'freshet_model_staleness_bound_seconds{site="eu", model="video"}', values: 900x5}
      - {series: 'freshet_model_frontier_age_seconds{job="freshet-relay", site="eu", model="ads"}', values: 240x5}
      - {series: 'freshet_model_frontier_age_seconds{job="freshet-relay", site="eu", model="video"}', values: 240x5}
    alert_rule_test:
      - alertname: FreshetModelBoundNear
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, site: eu, model: ads}
            exp_annotations:
              summary: "Model ads is 4m 0s behind in eu. At its bound its lookups are refused."
              runbook: docs/runbook.md#freshetmodelboundnear

  - name: hosts without relays raise the alarm, but not one host alone, nor a region with no bound
    interval: 1m
    input_series:
      - {series: 'freshet_staleness_target_seconds{site="eu"}', values: 600x20}
      - {series: 'freshet_staleness_bound_seconds{site="eu"}', values: 900x20}
      - {series: 'freshet_staleness_target_seconds{site="us"}', values: 600x20}
      - {series: 'freshet_staleness_bound_seconds{site="us"}', values: 900x20}
      - {series: 'freshet_staleness_target_seconds{site="asia"}', values: 600x20}
      - {series: 'freshet_staleness_bound_seconds{site="asia"}', values: 0x20}
      - {series: 'freshet_frontier_age_seconds{job="freshet-host", site="eu", instance="h1"}', values: 800x5}
      - {series: 'freshet_frontier_age_seconds{job="freshet-host", site="us", instance="h2"}', values: 800x5}
      - {series: 'freshet_frontier_age_seconds{job="freshet-host", site="us", instance="h3"}', values: 20x5}
      - {series: 'freshet_frontier_age_seconds{job="freshet-host", site="us", instance="h4"}', values: 20x5}
      - {series: 'freshet_frontier_age_seconds{job="freshet-relay", site="asia", instance="r1"}', values: 800x5}
    alert_rule_test:
      - alertname: FreshetBoundNear
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, site: eu}
            exp_annotations:
              summary: "eu is 13m 20s behind. At the bound it refuses lookups: move its traffic."
              runbook: docs/runbook.md#freshetboundnear

  - name: rows are unserved, but not on the word of a relay that is loading
    interval: 1m
    input_series:
      - {series: 'freshet_partitions_unserved{site="eu"}', values: 0 6 6 6}
      - {series: 'freshet_link_connections{site="eu"}', values: 4x3}
      - {series: 'freshet_partitions_unserved{site="us"}', values: 24x3}
      - {series: 'freshet_link_connections{site="us"}', values: 0x3}
    alert_rule_test:
      - alertname: FreshetRowsUnserved
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, site: eu}
            exp_annotations:
              summary: "In eu, no ready host holds 6 or more partitions. Lookups are failing."
              runbook: docs/runbook.md#freshetrowsunserved

  - name: hosts that are down count as not ready, and not as nodes down
    interval: 1m
    input_series:
      - {series: 'up{job="freshet-host", site="eu", instance="h1"}', values: 0x9}
      - {series: 'up{job="freshet-host", site="eu", instance="h2"}', values: 1x9}
      - {series: 'freshet_ready{job="freshet-host", site="eu", instance="h2"}', values: 1x9}
      - {series: 'up{job="freshet-host", site="us", instance="h3"}', values: 1x9}
      - {series: 'freshet_ready{job="freshet-host", site="us", instance="h3"}', values: 0 0 0 1x6}
      - {series: 'up{job="freshet-relay", site="eu", instance="r1"}', values: 0x9}
    alert_rule_test:
      - alertname: FreshetHostsNotReady
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, site: eu}
            exp_annotations:
              summary: "Only 50% of the hosts in eu are up and ready."
              runbook: docs/runbook.md#freshethostsnotready
      - {alertname: FreshetNodeDown, eval_time: 1m}
      - alertname: FreshetNodeDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, job: freshet-relay, site: eu, instance: r1}
            exp_annotations:
              summary: "r1 in eu does not answer."
              runbook: docs/runbook.md#freshetnodedown

  - name: a region that nobody hears is silent; one that others hear blames the origin node
    interval: 1m
    input_series:
      - {series: 'freshet_relays_heard{instance="o1", region="eu"}', values: 0x5}
      - {series: 'freshet_relays_heard{instance="o2", region="eu"}', values: 0x5}
      - {series: 'freshet_relays_heard{instance="o1", region="us"}', values: 0x5}
      - {series: 'freshet_relays_heard{instance="o2", region="us"}', values: 1x5}
    alert_rule_test:
      - alertname: FreshetRegionSilent
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, region: eu}
            exp_annotations:
              summary: "The origin hears no relay of eu. Be ready to move its traffic."
              runbook: docs/runbook.md#freshetregionsilent
      - alertname: FreshetOriginCutOff
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, instance: o1}
            exp_annotations:
              summary: "o1 does not hear 1 of the regions that other origin nodes hear."
              runbook: docs/runbook.md#freshetorigincutoff

  - name: a leader changes, then there is none, then the whole origin is down
    interval: 1m
    input_series:
      - {series: 'freshet_group_leading{site="training", instance="o1", group="0"}', values: 1 0 0 0 0 stale}
      - {series: 'freshet_group_leading{site="training", instance="o2", group="0"}', values: 0 1 1 0 0 stale}
      - {series: 'up{job="freshet-origin", site="training"}', values: 1 1 1 1 1 0 0 0}
    alert_rule_test:
      - {alertname: FreshetNoLeader, eval_time: 2m}
      - alertname: FreshetNoLeader
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical, site: training}
            exp_annotations:
              summary: "A Raft group has no leader. Its rows cannot be published, and every region is ageing."
              runbook: docs/runbook.md#freshetnoleader
      - alertname: FreshetNoLeader
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: critical, site: training}
            exp_annotations:
              summary: "A Raft group has no leader. Its rows cannot be published, and every region is ageing."
              runbook: docs/runbook.md#freshetnoleader

  - name: all members of one group die, and then the others that hold a group
    interval: 1m
    input_series:
      - {series: 'freshet_groups{site="training", instance="o7"}', values: 2x20}
      - {series: 'freshet_group_leading{site="training", instance="o1", group="0"}', values: 1x5 stale}
      - {series: 'freshet_group_leading{site="training", instance="o4", group="1"}', values: 1 1 1 stale}
    alert_rule_test:
      - {alertname: FreshetNoLeader, eval_time: 2m}
      - alertname: FreshetNoLeader
        eval_time: 4m
        exp_alerts: &leaderless
          - exp_labels: {severity: critical, site: training}
            exp_annotations:
              summary: "A Raft group has no leader. Its rows cannot be published, and every region is ageing."
              runbook: docs/runbook.md#freshetnoleader
      - {alertname: FreshetNoLeader, eval_time: 10m, exp_alerts: *leaderless}

  - name: critical warnings page if they last, whichever node leads, and unless they have an alert of their own
    interval: 1m
    input_series:
      - {series: 'freshet_critical_warnings{site="training", instance="o1", code="shard_silent", region="eu"}', values: 1 stale}
      - {series: 'freshet_critical_warnings{site="training", instance="o2", code="shard_silent", region="eu"}', values: _ 1 1 stale}
      - {series: 'freshet_critical_warnings{site="training", instance="o2", code="region_silent", region="us"}', values: 1x5}
    alert_rule_test:
      - {alertname: FreshetStatusCritical, eval_time: 30s}
      - alertname: FreshetStatusCritical
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, site: training, code: shard_silent, region: eu}
            exp_annotations:
              summary: "Status warns of shard_silent in eu. Lookups or publishes have stopped, or soon will."
              runbook: docs/runbook.md#freshetstatuscritical
      - {alertname: FreshetStatusCritical, eval_time: 4m}

  - name: new ids go on being refused, and a table is for a moment
    interval: 1m
    input_series:
      - {series: 'freshet_refusing{site="training", what="new_ids"}', values: 1x5}
      - {series: 'freshet_refusing{site="training", what="table"}', values: 0 0 1 1 0 0}
    alert_rule_test:
      - alertname: FreshetRefusing
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, site: training, what: new_ids}
            exp_annotations:
              summary: "The origin has no room for new ids."
              runbook: docs/runbook.md#freshetrefusing

  - name: a steady host is nearly full
    interval: 1m
    input_series:
      - {series: 'freshet_memory_left_seconds{site="eu", job="freshet-host"}', values: 31536000x5}
    alert_rule_test:
      - alertname: FreshetMemoryRunningOut
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning, site: eu, job: freshet-host}
            exp_annotations:
              summary: "A node in eu has memory for under 5% more rows."
              runbook: docs/runbook.md#freshetmemoryrunningout

  - name: a restarted member comes to lead, waits for a relay, and is resumed
    interval: 1m
    input_series:
      - {series: 'freshet_group_leading{site="training", instance="o1", group="0"}', values: 0 0 1 1 1}
      - {series: 'freshet_group_unwitnessed{site="training", instance="o1", group="0"}', values: 1 1 1 1 0}
    alert_rule_test:
      - {alertname: FreshetColdStartWaiting, eval_time: 1m}
      - alertname: FreshetColdStartWaiting
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, site: training}
            exp_annotations:
              summary: "The origin has restarted, and waits for a relay or for `freshet resume`. Nothing is published, and every region is ageing."
              runbook: docs/runbook.md#freshetcoldstartwaiting
      - {alertname: FreshetColdStartWaiting, eval_time: 4m}

  - name: members wait, and differ
    interval: 1m
    input_series:
      - {series: 'freshet_group_waiting{site="training", instance="o1", group="0"}', values: 1x20}
      - {series: 'freshet_group_waiting{site="training", instance="o2", group="0"}', values: 1x5 0x15}
      - {series: 'freshet_group_disputed{site="training", instance="o1", group="0"}', values: 0 0 1}
    alert_rule_test:
      - alertname: FreshetMemberWaiting
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, instance: o1}
            exp_annotations:
              summary: "o1 cannot play its part in 1 of its groups."
              runbook: docs/runbook.md#freshetmemberwaiting
      - {alertname: FreshetMembersDiffer, eval_time: 1m}
      - alertname: FreshetMembersDiffer
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, group: "0"}
            exp_annotations:
              summary: "The members of group 0 hold different rows, and there is no majority."
              runbook: docs/runbook.md#freshetmembersdiffer

  - name: an origin node rejoins from an empty folder, and later starts on another cluster's
    interval: 1m
    input_series:
      - {series: 'freshet_wrong_folder{site="training", instance="o1"}', values: 1 0 1 1 1}
    alert_rule_test:
      - {alertname: FreshetWrongFolder, eval_time: 2m}
      - alertname: FreshetWrongFolder
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical, site: training, instance: o1}
            exp_annotations:
              summary: "The data folder of o1 is empty, old, or another cluster's."
              runbook: docs/runbook.md#freshetwrongfolder

  - name: the trainer stops; an origin node that leads nothing is no matter
    interval: 1m
    input_series:
      - {series: 'freshet_published_rows_total{site="training", instance="o1"}', values: 0+100x10 1000x15}
      - {series: 'freshet_published_rows_total{site="training", instance="o2"}', values: 0x25}
    alert_rule_test:
      - {alertname: FreshetNothingPublished, eval_time: 18m}
      - alertname: FreshetNothingPublished
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: warning, site: training}
            exp_annotations:
              summary: "No row has been published for ten minutes."
              runbook: docs/runbook.md#freshetnothingpublished

  - name: nodes are in trouble, and rows are mended; a restart is neither
    interval: 1m
    input_series:
      - {series: 'freshet_trouble{job="freshet-host", site="eu", instance="h1"}', values: 1x9}
      - {series: 'freshet_trouble{job="freshet-host", site="eu", instance="h2"}', values: 0x9}
      - {series: 'freshet_rows_mended_total{job="freshet-host", site="eu", instance="h1"}', values: 0 0 3x7}
      - {series: 'freshet_rows_mended_total{job="freshet-host", site="us", instance="h3"}', values: 5 5 0x7}
      - {series: 'freshet_group_outvoted{job="freshet-origin", site="training"}', values: 0 0 1x7}
    alert_rule_test:
      - alertname: FreshetNodeTrouble
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, site: eu, job: freshet-host}
            exp_annotations:
              summary: "In eu, 1 of the nodes have something to put right. Status quotes them."
              runbook: docs/runbook.md#freshetnodetrouble
      - {alertname: FreshetRowsMended, eval_time: 1m}
      - alertname: FreshetRowsMended
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, site: eu, job: freshet-host}
            exp_annotations:
              summary: "Rows in eu had silently gone wrong, and were put right."
              runbook: docs/runbook.md#freshetrowsmended
          - exp_labels: {severity: warning, site: training, job: freshet-origin}
            exp_annotations:
              summary: "Rows in training had silently gone wrong, and were put right."
              runbook: docs/runbook.md#freshetrowsmended

  - name: a node is sick, and its site knows
    interval: 1m
    input_series:
      - {series: 'freshet_sick_nodes{site="training", instance="o1"}', values: 0 1x5}
      - {series: 'freshet_sick_nodes{site="training", instance="o2"}', values: 0 1x5}
      - {series: 'freshet_sick_nodes{site="eu", instance="r1"}', values: 0x6}
    alert_rule_test:
      - {alertname: FreshetNodeSick, eval_time: 2m}
      - alertname: FreshetNodeSick
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning, site: training}
            exp_annotations:
              summary: "Nodes in training have found an origin node or a relay sick. Status names it."
              runbook: docs/runbook.md#freshetnodesick

  - name: two senders together pass a budget; a full link whose budget is lowered does not
    interval: 1m
    input_series:
      - {series: 'freshet_link_sent_bytes_total{site="training", instance="o1", to="eu"}', values: 0+3600x10}
      - {series: 'freshet_link_sent_bytes_total{site="training", instance="o2", to="eu"}', values: 0+3600x10}
      - {series: 'freshet_link_budget_bytes_per_second{site="training", instance="o1", to="eu"}', values: 100x10}
      - {series: 'freshet_link_sent_bytes_total{site="training", instance="o1", to="us"}', values: 0+6000x5 30600+600x5}
      - {series: 'freshet_link_budget_bytes_per_second{site="training", instance="o1", to="us"}', values: 100x5 10x5}
    alert_rule_test:
      - alertname: FreshetBudgetExceeded
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical, site: training, to: eu}
            exp_annotations:
              summary: "The link from training to eu carries 120% of its budget."
              runbook: docs/runbook.md#freshetbudgetexceeded

  - name: a guard refuses one request; another table changes scale
    interval: 1m
    input_series:
      - {series: 'freshet_table_guard_refusals_total{site="training", instance="o1", table="items"}', values: 0x4 1x30}
      - {series: 'freshet_table_guard_refusals_total{site="training", instance="o1", table="users"}', values: 0x35}
      - {series: 'freshet_table_scale_changed{site="training", instance="o1", table="users"}', values: 0x4 1x14 0x15}
      - {series: 'freshet_table_scale_changed{site="training", instance="o2", table="users"}', values: 0x35}
    alert_rule_test:
      - {alertname: FreshetPublishRefused, eval_time: 4m}
      - {alertname: FreshetScaleChanged, eval_time: 4m}
      - alertname: FreshetPublishRefused
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical, site: training, table: items}
            exp_annotations:
              summary: "A guard has refused rows of items. Hosts serve the last values that passed."
              runbook: docs/runbook.md#freshetpublishrefused
      - alertname: FreshetScaleChanged
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, site: training, table: users}
            exp_annotations:
              summary: "The weights of users have suddenly grown or shrunk tenfold, and hosts serve them."
              runbook: docs/runbook.md#freshetscalechanged
      - {alertname: FreshetPublishRefused, eval_time: 25m}
      - {alertname: FreshetScaleChanged, eval_time: 25m}

  - name: expiry is held until an operator lets it go on
    interval: 1m
    input_series:
      - {series: 'freshet_table_expiry_held_rows{site="training", instance="o1", table="items"}', values: 900x4 0x5}
      - {series: 'freshet_table_expiry_held_rows{site="training", instance="o1", table="users"}', values: 0x10}
    alert_rule_test:
      - alertname: FreshetExpiryHeld
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, site: training, table: items}
            exp_annotations:
              summary: "Too many rows of items have outlived its ttl at once, so they are kept."
              runbook: docs/runbook.md#freshetexpiryheld
      - {alertname: FreshetExpiryHeld, eval_time: 7m}

  - name: one table's mirror is missing for long, and another's restarts
    interval: 1m
    input_series:
      - {series: 'freshet_table_expiry_missing_mirrors{site="training", instance="o1", table="items"}', values: 1x7 0x3}
      - {series: 'freshet_table_expiry_missing_mirrors{site="training", instance="o1", table="users"}', values: 0x4 1x2 0x3}
    alert_rule_test:
      - alertname: FreshetExpiryAwaitsMirror
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, site: training, table: items}
            exp_annotations:
              summary: "A mirror of items is silent, so the clock of its ttl is stopped."
              runbook: docs/runbook.md#freshetexpiryawaitsmirror
      - {alertname: FreshetExpiryAwaitsMirror, eval_time: 10m}

  - name: one host's memory runs out, and another's does not
    interval: 1m
    input_series:
      - {series: 'freshet_memory_left_seconds{site="eu", job="freshet-host", instance="a"}', values: Inf Inf 3600x3 0x4}
      - {series: 'freshet_memory_left_seconds{site="eu", job="freshet-host", instance="b"}', values: Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf}
    alert_rule_test:
      - {alertname: FreshetMemoryRunningOut, eval_time: 1m}
      - alertname: FreshetMemoryRunningOut
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning, site: eu, job: freshet-host}
            exp_annotations:
              summary: "A node in eu will have no memory for more rows in 1h 0m 0s."
              runbook: docs/runbook.md#freshetmemoryrunningout
      - {alertname: FreshetMemoryFull, eval_time: 4m}
      - {alertname: FreshetMemoryRunningOut, eval_time: 10m}
      - alertname: FreshetMemoryFull
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: critical, site: eu, job: freshet-host}
            exp_annotations:
              summary: "In eu, 1 of the nodes have no memory for more rows, and serve only until the bound."
              runbook: docs/runbook.md#freshetmemoryfull

  - name: rows stay spilled, but not those of a catch-up; a certificate nears its end
    interval: 1m
    input_series:
      - {series: 'freshet_spilled_rows{site="training", to="eu"}', values: 500x70}
      - {series: 'freshet_spilled_rows{site="training", to="us"}', values: 500x40 0x30}
      - {series: 'freshet_certificate_expiry_timestamp_seconds{site="eu", certificate="node"}', values: 1213200x130}
    alert_rule_test:
      - alertname: FreshetFeedMemoryFull
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: warning, site: training, to: eu}
            exp_annotations:
              summary: "Rows for eu have had no room in feeds.memory for an hour, so they take more of the link."
              runbook: docs/runbook.md#freshetfeedmemoryfull
      - {alertname: FreshetCertificateExpiring, eval_time: 59m}
      - alertname: FreshetCertificateExpiring
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: warning, site: eu, certificate: node}
            exp_annotations:
              summary: "A certificate in eu expires in 13d 23h 0m 0s."
              runbook: docs/runbook.md#freshetcertificateexpiring

  - name: an origin whose targets vanish has no leader
    interval: 1m
    input_series:
      - {series: 'up{job="freshet-origin", site="training", instance="o1"}', values: 1 1 stale}
    alert_rule_test:
      - {alertname: FreshetNoLeader, eval_time: 1m}
      - alertname: FreshetNoLeader
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical, site: training}
            exp_annotations:
              summary: "A Raft group has no leader. Its rows cannot be published, and every region is ageing."
              runbook: docs/runbook.md#freshetnoleader
