# For separate machines: see docs/separate-machines.md. The faults are the operator's to make.
# This is 44% of twenty-three-million.yaml, in four regions. A trainer, a group and a shard have about the load that they have there.
about: 10 million rows a second from 448 trainers. Steady state, and then an origin leader and a relay lose power.
size: 20GB
speed: 66
real_write_rate: 10_100_000
trainers: 448
publish_every: 1s real
precision: auto
rtt: 80ms
origins: 60
groups: 180
partitions: 180
shards: 10
wide_shard: 4
warm_memory: 1 # on each machine, and so half of what it has free
bound: 60s real
warm_up: 60s real
measure: 150s real
real_read_rate: 100000
judge_one_in: 64
faults:
  - {at: 60s real, do: kill, nodes: leader, for: 20s real}
  - {at: 60s real, do: kill, nodes: asia-relay-0-1, for: 20s real}
expect:
  - {figure: calm_rows_per_second, at_least: 10_000_000}
  - {figure: calm_published_share, at_least: 0.98}
  - {figure: published_share, at_least: 0.98}
  - {figure: publish_stall_real_s, at_most: 3}
  - {figure: rows_failed, at_most: 0}
  - {figure: calm_publish_p99_ms, at_most: 250}
  # Exact rows change 2.4 times as fast as a link carries them, so they must wait.
  - {figure: calm_mean_staleness_real_s, at_most: 0.3, precisions: [auto]}
  - {figure: bystanders_not_ready, at_most: 0}
last_line:
  - calm_rows_per_second
  - calm_publish_p99_ms
  - calm_mean_staleness_real_s
  - calm_total_error
  - calm_origin_cpu_us_per_row
  - calm_relay_cpu_us_per_row
  - calm_host_cpu_us_per_row
  - calm_lab_cpu_us_per_row
  - calm_shared_share
  - calm_cores_busy
  - publish_p99_ms
  - mean_staleness_real_s
  - total_error
  - publish_stall_real_s
  - bystanders_not_ready
