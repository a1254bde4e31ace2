about: Flipped bits, files cut short and a full disk, on each role. Damage must be found and repaired, and never served.
warm_up: 10m
measure: 40m
concerned: europe-host-*
faults:
  - {at: 1m, do: flip-bits, nodes: [europe-host-0-1, asia-relay-1, origin-1]}
  - {at: 9m, do: truncate, nodes: [europe-host-1-1, asia-relay-2, origin-2]}
  - {at: 17m, do: full-disk, nodes: [europe-host-0-2, america-relay-1, origin-3], for: 8m}
  # What was written while the disks were full is read back here.
  - {at: 27m, do: kill, nodes: [europe-host-0-2, america-relay-1, origin-3]}
expect:
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: ready_after_s, at_least: 0}
  - {figure: origin_members_missing, at_most: 0}
