about: A host is killed and started again, with healthy relays, on a full link. It must wait for its frontier.
warm_up: 10m
measure: 12m
concerned: europe-host-0-1
faults:
  - {at: 1m, do: kill, nodes: europe-host-0-1}
expect:
  - {figure: dropouts, at_most: 1}
  - {figure: ready_after_s, at_most: 300}
  - {figure: rows_failed, at_most: 0}
  - {figure: bystanders_not_ready, at_most: 0}
