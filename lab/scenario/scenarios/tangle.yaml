about: Every way that we know to make a host go backward, on a workload that also deletes rows.
workload: mixed
warm_up: 5m
measure: 45m
concerned: [europe-host-*, asia-host-*, america-host-0-1]
# Asia's relays serve too, and its faults keep each of them from up to five minutes of rows, on a link that is ten behind.
# They must be back one target after the last of those.
excuse: {nodes: asia-relay-*, from: 5m, until: 21m}
faults:
  # Hosts are killed while they apply rows, which one relay delivers late and twice.
  - {at: 0m, do: slow, nodes: europe-relay-1, by: 1s, chance: 0.3, for: 12m}
  - {at: 1m, do: crash-loop, nodes: [europe-host-0-1, europe-host-1-2], for: 10m}
  # Hosts with an old and an empty disk find only the relay that is further behind.
  - {at: 5m, do: isolate, nodes: asia-relay-2, for: 3m}
  - {at: 7m50s, do: pause, nodes: asia-relay-1, for: 3m}
  - {at: 7m50s, do: cut, links: "*>asia", for: 2m}
  - {at: 8m, do: old-disk, nodes: asia-host-0-1, age: 8m}
  - {at: 8m, do: empty-disk, nodes: asia-host-1-1}
  # The relays forget too, with the region cut off, so that nobody in reach knows what was served.
  - {at: 19m50s, do: cut, links: "*>europe", for: 3m}
  - {at: 20m, do: old-disk, nodes: [europe-relay-*, europe-host-*], age: 6m}
  # A host sleeps through the bound.
  - {at: 10m, do: pause, nodes: america-host-0-1, for: 17m}
  # Wall clocks jump, and jump back.
  - {at: 13m, do: clock, nodes: origin-1, by: 7h, for: 4m}
  - {at: 14m, do: clock, nodes: origin-2, by: -9h, for: 10m}
  - {at: 15m, do: clock, nodes: [oceania-relay-1, oceania-host-0-1], by: 5h, for: 10m}
  - {at: 15m, do: clock, nodes: [oceania-relay-2, oceania-host-1-1, america-host-0-1], by: -5h, for: 14m}
expect:
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: ready_after_s, at_least: 0}
