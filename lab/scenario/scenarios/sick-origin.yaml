about: >-
  On full links, an origin node that leads is sick in six ways, each for longer than the bound.
  No lookup may fail, status must name that node and no other, and jobs must not flap.
size: 128MB
warm_up: 15m
measure: 193m
faults:
  - {name: stutter, at: 1m, do: stutter, nodes: leader, scale: 0.4, for: 20m, sick: true}
  - {name: large-packets, at: 33m, do: drop-large, nodes: leader, to: "*-relay-*", for: 20m, sick: true}
  - {name: cut-from-site, at: 65m, do: isolate, nodes: leader, from: origin-*, for: 20m, sick: true}
  - {name: slow-card, at: 97m, do: slow-card, nodes: leader, scale: 0.1, for: 20m, sick: true}
  - {name: loss, at: 129m, do: lossy-card, nodes: leader, chance: 0.3, for: 20m, sick: true}
  - {name: slow-disk, at: 161m, do: slow-disk, nodes: leader, scale: 0.1, for: 20m, sick: true}
expect:
  - {figure: rows_failed, at_most: 0}
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: ready_after_s, at_least: 0}
  - {figure: sick_named_after_s, at_most: 600}
  - {figure: sick_named_share, at_least: 0.9}
  - {figure: sick_quiet_after_s, at_most: 600}
  - {figure: false_sickness, at_most: 0}
  # A job may leave the sick node, be tried there once more, and go back when the node is well.
  - {figure: sick_leader_changes, at_most: 4}
  - {figure: sick_importer_changes, at_most: 4}
  - {figure: origin_members_missing, at_most: 0}
targets:
  - {figure: sick_others_named_share, at_most: 0.1}
