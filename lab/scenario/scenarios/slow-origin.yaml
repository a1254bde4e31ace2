about: For 30 s, one of six origin nodes gets 40% of the CPU that it needs. It should delay only its own groups' rows. It needs 8 cores.
size: 256MB
speed: 100
precision: auto
budget_scale: 2
trainers: 4
publish_every: 25ms real
origins: 6
groups: 12
partitions: 12
regions: 1
shards: 1
folders: memory
warm_memory: 20
bound: 60s real
warm_up: 20s real
# The figures are those of the fault. What is left of the run is too short to count in a percentile.
measure: 30.1s real
real_read_rate: 10000
judge_one_in: 64
faults:
  - {at: 0s, do: slow-cpu, nodes: origin-4, scale: 0.4, for: 30s real}
expect:
  - {figure: rows_failed, at_most: 0}
  - {figure: healthy_rate_share, at_least: 0.98}
  - {figure: publish_p99_ms, at_most: 1000}
  # The fault must have been what it says.
  - {figure: slow_node_groups, at_least: 1}
  - {figure: slow_node_cpu_share, at_most: 0.42}
targets:
  - {figure: publish_p99_ms, at_most: 250}
last_line:
  - healthy_rate_share
  - publish_p50_ms
  - publish_p99_ms
  - rows_per_second
  - mean_staleness_real_s
  - slow_node_cpu_share
  - cores_busy
