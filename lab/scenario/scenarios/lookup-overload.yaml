about: >-
  48 readers with a timeout of 100 ms keep three hosts on one core 60% busy. They offer five times that for 4 s, and later a host
  dies for 1 s. Writes go on. The hosts should keep their rate, and recover at once. It needs 8 cores.
size: 32MB
speed: 10
precision: auto
budget_scale: 10
readers: 48
lookup_deadline: 100ms
regions: 1
shards: 1
folders: memory
warm_memory: 20
bound: 60s real
real_read_rate: 200000
judge_one_in: 64
confine: {nodes: europe-*, cores: 1}
search: {load: lookups, for: 60s real, trial: 2s real, usual_busy: 0.6}
warm_up: 85s real
measure: 95s real
concerned: "*"
faults:
  - {name: burst, at: 10s real, do: burst, scale: 5, for: 4s real}
  - {name: death, at: 54s real, do: kill, nodes: europe-host-0-1, for: 1s real}
expect:
  - {figure: goodput_share, at_least: 0.8}
  - {figure: recovered_after_real_s, at_most: 2}
  - {figure: worst_delivery_real_s, at_most: 5}
  # The overload must have been what it says.
  - {figure: usual_busy, at_least: 0.55, at_most: 0.65}
  - {figure: usual_late_share, at_most: 0.01}
  - {figure: offered_share, at_least: 1}
  - {figure: search_gap, at_most: 0.2}
last_line:
  - goodput_share
  - recovered_after_real_s
  - burst_recovered_after_real_s
  - death_recovered_after_real_s
  - worst_delivery_real_s
  - sustained_per_second
  - usual_per_second
  - offered_share
  - cores_busy
