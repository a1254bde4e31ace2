about: The load of cost in one region, while a host pauses, a relay pauses and a relay is killed. Feeds inside the region must get back to forwarding.
size: 2GB
regions: 1
shards: 1
precision: auto
folders: memory
bound: 60s real
warm_up: 8s real
measure: 90s real
real_read_rate: 20000
judge_one_in: 64
concerned: europe-host-0-1
faults:
  - {at: 1s real, do: pause, nodes: europe-host-0-1, for: 10s real}
  - {at: 25s real, do: pause, nodes: europe-relay-2, for: 10s real}
  - {at: 55s real, do: kill, nodes: europe-relay-1, for: 10s real}
expect:
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: dropouts, at_most: 1}
  - {figure: published_share, at_least: 0.98}
  - {figure: ready_after_real_s, at_most: 25}
  - {figure: longest_raw_real_s, at_most: 20}
last_line:
  - rows_per_second
  - bystanders_not_ready
  - dropouts
  - ready_after_real_s
  - longest_raw_real_s
  - mean_staleness_real_s
  - cores_busy
