about: What a row costs at a high rate. Each unit of --speed is 15,400 rows a second. It needs 32 cores and 128 GB.
size: 2GB
shards: 1
folders: memory
bound: 60s real
warm_up: 60s real
measure: 60s real
real_read_rate: 100000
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
  - host_cpu_us_per_row
  - lab_cpu_us_per_row
  - origin_total_memory_ratio
  - publish_p99_ms
  - mean_staleness_s
  - total_error
  - shared_share
  - cores_busy
