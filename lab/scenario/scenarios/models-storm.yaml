about: >-
  Two regions with no link to each other share an egress, for two models of which one has a large layer.
  Europe loses its disks and loads both again. Asia must stay within its target.
topology: shared-egress
regions: 2
widths: {europe>asia: 0, asia>europe: 0}
workload: large-layer
neighbour: {workload: reference, share: 0.5}
size: 16MB
budget_scale: 16
warm_up: 10m
measure: 45m
concerned: europe-*
faults:
  - {at: 5m, do: empty-disk, nodes: europe-*}
expect:
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: others_worst_staleness_s, at_most: 600}
  - {figure: ready_after_s, at_least: 0}
  - {figure: false_sickness, at_most: 0, if_measured: true}
targets:
  - {figure: others_rise_s, at_most: 2}
