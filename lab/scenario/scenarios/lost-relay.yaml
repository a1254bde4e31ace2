about: >-
  In a mesh whose four links into a region add up to one, a relay is cut off for 30 minutes.
  Its sibling must take over its share of the links, or the other regions fall behind and refuse.
topology: mesh
size: 256MB
budget_scale: 0.25
warm_up: 15m
measure: 60m
faults:
  - {at: 10m, do: isolate, nodes: asia-relay-1, for: 30m}
expect:
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: ready_after_s, at_least: 0}
  - {figure: false_sickness, at_most: 0, if_measured: true}
