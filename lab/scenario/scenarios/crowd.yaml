about: >-
  What a row costs in the target's shape, where each origin node leads 12 groups and many trainers publish once a second.
  At speed 100 that is 765,000 rows a second. It needs 32 cores and 128 GB.
workload: no-skew
size: 2GB
speed: 100
precision: auto
trainers: 432
publish_every: 1s real
groups: 36
partitions: 36
regions: 1
shards: 3
copies: {europe: 2}
folders: memory
warm_memory: 20
bound: 60s real
warm_up: 20s real
measure: 60s real
real_read_rate: 10000
judge_one_in: 64
# A rate is sustained if the run passes.
expect:
  - {figure: rows_failed, at_most: 0}
  - {figure: published_share, at_least: 0.98}
  - {figure: publish_p99_ms, at_most: 1000}
targets:
  - {figure: publish_p99_ms, at_most: 250}
last_line:
  - rows_per_second
  - origin_cpu_us_per_row
  - relay_cpu_us_per_row
  - lab_cpu_us_per_row
  - origin_total_memory_ratio
  - publish_p99_ms
  - mean_staleness_real_s
  - total_error
  - shared_share
  - cores_busy
