about: >-
  A leader loses the regions but not its peers. Later a relay loses the origin but not its sibling.
  Each lasts longer than the bound, so another node must take over.
warm_up: 10m
measure: 50m
faults:
  - {at: 2m, do: isolate, nodes: leader, from: "*-relay-*", for: 20m}
  - {at: 25m, do: isolate, nodes: europe-relay-1, from: origin-*, for: 20m}
expect:
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: ready_after_s, at_least: 0}
