about: A host restarts a minute after one of its relays, on a full link, and so must wait for its frontier.
warm_up: 15m
measure: 20m
concerned: europe-host-0-1
faults:
  - {at: 5m, do: kill, nodes: europe-relay-1}
  - {at: 6m, do: kill, nodes: europe-host-0-1}
expect:
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: rows_failed, at_most: 0}
  - {figure: ready_after_s, at_most: 300}
