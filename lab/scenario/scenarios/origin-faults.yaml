about: Origin nodes die together, and come back having forgotten what they acknowledged, at the worst moments.
warm_up: 5m
measure: 55m
concerned: "*"
faults:
  # With one node of three up, nothing may be acknowledged.
  - {at: 1m, do: kill, nodes: [origin-1, origin-2], for: 8s real}
  - {at: 6m, do: kill, nodes: origin-*, for: 2s real}
  # Only nodes 1 and 3 have the newest rows. 3 forgets them, and meets 2 while 1 is away.
  - {at: 11m, do: pause, nodes: origin-2, for: 8s real}
  - {at: 12m, do: kill, nodes: origin-1, for: 10s real}
  - {at: 12m, do: empty-disk, nodes: origin-3}
  # Node 1 is deposed but still up. 2 forgets that, and meets it again while 3 is away.
  - {at: 24m, do: isolate, nodes: origin-1, for: 6s real}
  - {at: 25m, do: old-disk, nodes: origin-2, age: 2m}
  - {at: 25m, do: pause, nodes: origin-3, for: 8s real}
  - {at: 35m, do: unplug, nodes: leader, for: 10s real}
  - {at: 40m, do: stop, nodes: leader, for: 5s real}
expect:
  - {figure: ready_after_s, at_least: 0}
  - {figure: origin_members_missing, at_most: 0}
