about: The load of cost, while a leader dies and Europe is cut off for two bounds. Run it with --precision auto, at 70% of cost's highest speed.
size: 2GB
shards: 1
folders: memory
bound: 60s real
warm_up: 60s real
measure: 290s real
real_read_rate: 100000
judge_one_in: 64
concerned: europe-*
faults:
  - {at: 30s real, do: cut, links: ["*>europe", "europe>*"], for: 120s real}
  - {at: 60s real, do: kill, nodes: leader, for: 20s real}
expect:
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: published_share, at_least: 0.98}
  - {figure: ready_after_real_s, at_most: 120}
  - {figure: calm_shared_share, at_least: 0.5, precisions: [auto]}
  - {figure: sharing_after_real_s, at_most: 120, precisions: [auto]}
last_line:
  - rows_per_second
  - origin_cpu_us_per_row
  - bystanders_not_ready
  - ready_after_real_s
  - calm_shared_share
  - sharing_after_real_s
  - cores_busy
