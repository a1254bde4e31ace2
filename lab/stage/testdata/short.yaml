about: A short run with faults. The bound is 90 real seconds, so a slow machine has time to recover.
size: 8MB
regions: 2
shards: 1
budget_scale: 8
warm_up: 10s
measure: 3m
concerned: "*"
faults:
  - {at: 0s, do: kill, nodes: leader, for: 2s real}
  - {at: 10s, do: crash-loop, nodes: europe-host-0-1, for: 3s real}
  - {at: 20s, do: empty-disk, nodes: asia-relay-1}
  - {at: 50s, do: pause, nodes: europe-relay-2, for: 2s real}
  - {at: 80s, do: old-disk, nodes: asia-host-0-2, age: 30s}
  - {at: 90s, do: budget, links: training>asia, scale: 0.5, for: 2s real}
