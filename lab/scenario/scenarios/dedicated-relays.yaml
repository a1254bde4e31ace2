about: >-
  Relays that do not serve, at full load. One of each region is killed, and later one of Europe's
  loses the origin, and the other its disk. No host may notice.
dedicated_relays: true
size: 128MB
warm_up: 15m
measure: 65m
faults:
  - {at: 2m, do: kill, nodes: "*-relay-1", for: 10m}
  - {at: 25m, do: isolate, nodes: europe-relay-1, from: origin-*, for: 20m}
  - {at: 52m, do: empty-disk, nodes: europe-relay-2}
expect:
  - {figure: rows_failed, at_most: 0}
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: false_sickness, at_most: 0, if_measured: true}
