about: >-
  For 40 s, 300 trainers offer three times what an origin on one core sustains. The link has room.
  The origin should keep its rate, go on feeding, and recover. It needs 6 cores.
workload: no-skew
size: 256MB
speed: 20
precision: auto
budget_scale: 100
trainers: 300
publish_every: 1s real
regions: 1
shards: 1
folders: memory
warm_memory: 20
bound: 60s real
real_read_rate: 10000
judge_one_in: 64
confine: {nodes: origin-*, cores: 1}
search: {load: writes, for: 90s real, trial: 6s real, usual_share: 0.3}
warm_up: 100s real
# The burst leaves 80 s of work behind. An origin that merges none of it needs 115 s to clear that beside the usual load.
measure: 190s real
concerned: "*"
faults:
  # Ten times the usual rate is three times the highest that was sustained.
  - {at: 8s real, do: burst, scale: 10, for: 40s real}
expect:
  - {figure: rows_failed, at_most: 0}
  - {figure: goodput_share, at_least: 0.9}
  - {figure: worst_delivery_real_s, at_most: 5}
  - {figure: recovered_after_real_s, at_most: 10}
  - {figure: critical_warnings, at_most: 0}
  - {figure: false_sickness, at_most: 0}
  # The overload must have been what it says.
  - {figure: offered_share, at_least: 2.85}
  - {figure: search_gap, at_most: 0.2}
last_line:
  - goodput_share
  - recovered_after_real_s
  - drained_after_real_s
  - worst_delivery_real_s
  - sustained_per_second
  - offered_share
  - critical_warnings
  - cores_busy
