about: A host is killed and started again, with healthy relays. The time includes loading its disk.
warm_up: 10m
measure: 5m
concerned: europe-host-0-1
faults:
  - {at: 1m, do: kill, nodes: europe-host-0-1}
expect:
  - {figure: dropouts, at_most: 1}
  - {figure: ready_after_real_s, at_most: 5}
  - {figure: bystanders_not_ready, at_most: 0}
