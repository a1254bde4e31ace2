# For separate machines: see docs/separate-machines.md. The faults are the operator's to make.
about: 3 million rows a second. Oceania is cut off for twice the bound, and then catches up while the writes go on.
size: 8GB
speed: 50
precision: auto
rtt: 80ms
origins: 24
groups: 96
partitions: 96
shards: 4
wide_shard: 4
bound: 60s real
warm_up: 60s real
measure: 300s real
concerned: oceania-*
real_read_rate: 100000
judge_one_in: 64
faults:
  - {at: 60s real, do: cut, links: ["*>oceania", "oceania>*"], for: 120s real}
expect:
  - {figure: calm_rows_per_second, at_least: 3_000_000}
  - {figure: calm_published_share, at_least: 0.98}
  - {figure: published_share, at_least: 0.98}
  - {figure: publish_stall_real_s, at_most: 3}
  - {figure: calm_rows_failed, at_most: 0}
  - {figure: calm_publish_p99_ms, at_most: 250}
  # Exact rows change 2.4 times as fast as a link carries them, so they must wait.
  - {figure: calm_mean_staleness_real_s, at_most: 0.3, precisions: [auto]}
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: dropouts, at_least: 1, at_most: 1}
  # The writes end 120 s after the cut does.
  - {figure: ready_after_real_s, at_most: 110}
  - {figure: others_rise_real_s, at_most: 0.1}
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
  - ready_after_real_s
  - others_rise_real_s
