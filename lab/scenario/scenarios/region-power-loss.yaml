about: >-
  Europe, with 21 hosts on its shard, loses power for two minutes, and with it every write that was not synced.
  Read the time until all are ready, and the bytes that crossed since: compare them with another commit's.
size: 64MB
regions: 2
shards: 1
copies: {europe: 21}
warm_up: 20m
measure: 40m
concerned: europe-*
faults:
  - {at: 5m, do: power-loss, nodes: europe-*, for: 2m}
expect:
  - {figure: dropouts, at_least: 1, at_most: 1}
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: ready_after_s, at_least: 0}
  - {figure: recovery_bytes, at_least: 0}
  - {figure: false_sickness, at_most: 0, if_measured: true}
