# Load these in the Prometheus of every site; see prometheus.yaml for the labels that they need.
# Thresholds come from the cluster's own target and bound. No alert is per host, so
# 500 hosts in trouble page once. docs/runbook.md has an entry for each.
groups:
  - name: freshet-regions
    rules:
      # The worst relay, or the median host if that is worse: hosts go on ageing when their relays are down.
      - record: site:freshet_frontier_age_seconds:max
        expr: |
          max by (site) (
            freshet_frontier_age_seconds{job="freshet-relay"} < +Inf
            or quantile by (site) (0.5, freshet_frontier_age_seconds{job="freshet-host"} < +Inf)
          )

      - alert: FreshetTargetMissed
        expr: site:freshet_frontier_age_seconds:max > min by (site) (freshet_staleness_target_seconds)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} is {{ $value | humanizeDuration }} behind, over its target."
          runbook: docs/runbook.md#freshettargetmissed

      - alert: FreshetBoundNear
        expr: |
          site:freshet_frontier_age_seconds:max
            > min by (site) ((freshet_staleness_bound_seconds > 0) + freshet_staleness_target_seconds) / 2
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} is {{ $value | humanizeDuration }} behind. At the bound it refuses lookups: move its traffic."
          runbook: docs/runbook.md#freshetboundnear

      # The rules above are the base model's.
      - alert: FreshetModelBoundNear
        expr: |
          max by (site, model) (
            freshet_model_frontier_age_seconds{job="freshet-relay", model!="base"} < +Inf
            or quantile by (site, model) (0.5, freshet_model_frontier_age_seconds{job="freshet-host", model!="base"} < +Inf)
          ) > min by (site, model) ((freshet_model_staleness_bound_seconds > 0) + freshet_model_staleness_target_seconds) / 2
        labels: {severity: critical}
        annotations:
          summary: "Model {{ $labels.model }} is {{ $value | humanizeDuration }} behind in {{ $labels.site }}. At its bound its lookups are refused."
          runbook: docs/runbook.md#freshetmodelboundnear

      # A relay that is still loading its disk has no connections, and knows of no hosts.
      - alert: FreshetRowsUnserved
        expr: max by (site) (freshet_partitions_unserved > 0 and freshet_link_connections > 0)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "In {{ $labels.site }}, no ready host holds {{ $value }} or more partitions. Lookups are failing."
          runbook: docs/runbook.md#freshetrowsunserved

      - alert: FreshetHostsNotReady
        expr: avg by (site) (freshet_ready{job="freshet-host"} or 0 * up{job="freshet-host"}) < 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the hosts in {{ $labels.site }} are up and ready."
          runbook: docs/runbook.md#freshethostsnotready

  - name: freshet-origin
    rules:
      - alert: FreshetRegionSilent
        expr: max by (region) (freshet_relays_heard) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The origin hears no relay of {{ $labels.region }}. Be ready to move its traffic."
          runbook: docs/runbook.md#freshetregionsilent

      - alert: FreshetOriginCutOff
        expr: count by (instance) (freshet_relays_heard == 0 and on (region) freshet_relays_heard > 0)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not hear {{ $value }} of the regions that other origin nodes hear."
          runbook: docs/runbook.md#freshetorigincutoff

      # The second part is for a group whose members are all down, and so export nothing. The third is for an origin
      # that is wholly down, and the fourth for one whose targets have gone too.
      - alert: FreshetNoLeader
        expr: |
          count by (site) (max by (site, group) (freshet_group_leading) == 0)
          or (max by (site) (freshet_groups) unless max by (site) (freshet_groups) <= count by (site) (max by (site, group) (freshet_group_leading)))
          or max by (site) (up{job="freshet-origin"}) == 0
          or (max by (site) (max_over_time(up{job="freshet-origin"}[1d])) unless max by (site) (up{job="freshet-origin"}))
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "A Raft group has no leader. Its rows cannot be published, and every region is ageing."
          runbook: docs/runbook.md#freshetnoleader

      # Every critical warning of status, but for those that another rule of the origin's site always follows.
      - alert: FreshetStatusCritical
        expr: max by (site, code, region) (freshet_critical_warnings{code!~"no_leader|region_silent|members_differ|publish_refused"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Status warns of {{ $labels.code }}{{ with $labels.region }} in {{ . }}{{ end }}. Lookups or publishes have stopped, or soon will."
          runbook: docs/runbook.md#freshetstatuscritical

      - alert: FreshetRefusing
        expr: max by (site, what) (freshet_refusing) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: '{{ if eq $labels.what "table" }}Hosts refuse a table whose first load has stopped.{{ else }}The origin has no room for new ids.{{ end }}'
          runbook: docs/runbook.md#freshetrefusing

      - alert: FreshetColdStartWaiting
        expr: count by (site) (freshet_group_unwitnessed == 1 and freshet_group_leading == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The origin has restarted, and waits for a relay or for `freshet resume`. Nothing is published, and every region is ageing."
          runbook: docs/runbook.md#freshetcoldstartwaiting

      - alert: FreshetMemberWaiting
        expr: count by (instance) (freshet_group_waiting == 1)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot play its part in {{ $value }} of its groups."
          runbook: docs/runbook.md#freshetmemberwaiting

      - alert: FreshetMembersDiffer
        expr: max by (group) (freshet_group_disputed) == 1
        labels: {severity: critical}
        annotations:
          summary: "The members of group {{ $labels.group }} hold different rows, and there is no majority."
          runbook: docs/runbook.md#freshetmembersdiffer

      - alert: FreshetWrongFolder
        expr: freshet_wrong_folder == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The data folder of {{ $labels.instance }} is empty, old, or another cluster's."
          runbook: docs/runbook.md#freshetwrongfolder

      # Freshet counts an idle trainer as fresh, so nothing else would tell.
      - alert: FreshetNothingPublished
        expr: sum by (site) (rate(freshet_published_rows_total[5m])) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No row has been published for ten minutes."
          runbook: docs/runbook.md#freshetnothingpublished

  - name: freshet-nodes
    rules:
      - alert: FreshetNodeDown
        expr: up{job=~"freshet-origin|freshet-relay"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} in {{ $labels.site }} does not answer."
          runbook: docs/runbook.md#freshetnodedown

      - alert: FreshetNodeSick
        expr: max by (site) (freshet_sick_nodes) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Nodes in {{ $labels.site }} have found an origin node or a relay sick. Status names it."
          runbook: docs/runbook.md#freshetnodesick

      - alert: FreshetNodeTrouble
        expr: count by (site, job) (freshet_trouble == 1)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "In {{ $labels.site }}, {{ $value }} of the nodes have something to put right. Status quotes them."
          runbook: docs/runbook.md#freshetnodetrouble

      - alert: FreshetPublishRefused
        expr: sum by (site, table) (increase(freshet_table_guard_refusals_total[15m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "A guard has refused rows of {{ $labels.table }}. Hosts serve the last values that passed."
          runbook: docs/runbook.md#freshetpublishrefused

      - alert: FreshetScaleChanged
        expr: max by (site, table) (freshet_table_scale_changed) == 1
        labels: {severity: warning}
        annotations:
          summary: "The weights of {{ $labels.table }} have suddenly grown or shrunk tenfold, and hosts serve them."
          runbook: docs/runbook.md#freshetscalechanged

      - alert: FreshetExpiryHeld
        expr: sum by (site, table) (freshet_table_expiry_held_rows) > 0
        labels: {severity: warning}
        annotations:
          summary: "Too many rows of {{ $labels.table }} have outlived its ttl at once, so they are kept."
          runbook: docs/runbook.md#freshetexpiryheld

      - alert: FreshetExpiryAwaitsMirror
        expr: max by (site, table) (freshet_table_expiry_missing_mirrors) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A mirror of {{ $labels.table }} is silent, so the clock of its ttl is stopped."
          runbook: docs/runbook.md#freshetexpiryawaitsmirror

      - alert: FreshetMemoryRunningOut
        expr: min by (site, job) (freshet_memory_left_seconds > 0) < +Inf
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A node in {{ $labels.site }} {{ if lt $value 21600.0 }}will have no memory for more rows in {{ $value | humanizeDuration }}{{ else }}has memory for under 5% more rows{{ end }}."
          runbook: docs/runbook.md#freshetmemoryrunningout

      - alert: FreshetMemoryFull
        expr: count by (site, job) (freshet_memory_left_seconds == 0)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "In {{ $labels.site }}, {{ $value }} of the nodes have no memory for more rows, and serve only until the bound."
          runbook: docs/runbook.md#freshetmemoryfull

      - alert: FreshetFeedMemoryFull
        expr: sum by (site, to) (freshet_spilled_rows) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Rows for {{ $labels.to }} have had no room in feeds.memory for an hour, so they take more of the link."
          runbook: docs/runbook.md#freshetfeedmemoryfull

      - alert: FreshetCertificateExpiring
        expr: min by (site, certificate) (freshet_certificate_expiry_timestamp_seconds) - time() < 14 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "A certificate in {{ $labels.site }} expires in {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#freshetcertificateexpiring

      - alert: FreshetRowsMended
        expr: count by (site, job) (increase(freshet_rows_mended_total[1h]) > 0 or delta(freshet_group_outvoted[1h]) > 0)
        labels: {severity: warning}
        annotations:
          summary: "Rows in {{ $labels.site }} had silently gone wrong, and were put right."
          runbook: docs/runbook.md#freshetrowsmended

      # The margin is for scrapes, which are not timed exactly.
      - alert: FreshetBudgetExceeded
        expr: |
          sum by (site, to) (rate(freshet_link_sent_bytes_total[2m]))
            / min by (site, to) (max_over_time(freshet_link_budget_bytes_per_second[3m])) > 1.05
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The link from {{ $labels.site }} to {{ $labels.to }} carries {{ $value | humanizePercentage }} of its budget."
          runbook: docs/runbook.md#freshetbudgetexceeded
