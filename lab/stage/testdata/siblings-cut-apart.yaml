about: On a full link, two siblings are cut from each other and from nothing else. Only one of them may refuse, as after a death.
size: 32MB
speed: 10
regions: 1
shards: 1
warm_up: 10m
measure: 25m
faults:
  - {at: 1m, do: isolate, nodes: europe-relay-0-2, from: europe-relay-0-1, for: 20m}
expect:
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: rows_failed, at_most: 0}
