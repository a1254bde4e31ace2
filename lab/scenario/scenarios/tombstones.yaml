about: >-
  Rows are deleted while Europe is away for so long that the origin forgets the deletes. They must not come
  back, and once writes stop no node may keep a tombstone for ever.
workload: mixed
size: 128MB
speed: 20
warm_up: 5m
measure: 120m
concerned: europe-*
faults:
  - {at: 5m, do: cut, links: ["*>europe", "europe>*"], for: 60m}
  - {at: 62m, do: old-disk, nodes: [europe-host-0-1, asia-relay-1], age: 60m}
expect:
  - {figure: tombstones_seen, at_least: 1}
  - {figure: tombstones_left, at_most: 0}
  - {figure: ready_after_s, at_least: 0}
