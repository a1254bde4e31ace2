about: >-
  At full load, Europe gains a relay, loses one, has a dead one replaced, and goes from two shards to three.
  Each time, the new relays are then left alone with their shards. No lookup may fail.
size: 128MB
warm_up: 15m
measure: 125m
faults:
  - {at: 1m, do: add-relay, nodes: europe-relay-1}
  - {at: 16m, do: remove-relay, nodes: europe-relay-1}
  # Only the relays that were added are left, for longer than the bound.
  - {at: 21m, do: replace-relay, nodes: europe-relay-2, for: 17m}
  - {at: 54m, do: kill, nodes: europe-relay-3, for: 17m}
  - {at: 83m, do: reshard, nodes: europe-*, shards: 3}
  - {at: 100m, do: kill, nodes: europe-relay-1, for: 5m}
expect:
  - {figure: rows_failed, at_most: 0}
  - {figure: bystanders_not_ready, at_most: 0}
  # A new relay is not ready at first, and later it is killed.
  - {figure: dropouts, at_most: 2}
  - {figure: ready_after_s, at_least: 0}
  - {figure: false_sickness, at_most: 0}
