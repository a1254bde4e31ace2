about: >-
  Two of five origin nodes get disks that take 55% of what they need. One group of 200 MB
  needs one of them for a quorum. After several cuts of the logs, the slowness moves to two others and back. It needs 6 cores, 20 GB of memory and 15 GB of disk.
workload: wide-rows
size: 1GB
speed: 25
precision: exact
# A budget is then 31 MB a second. A node needs 20.5: 15.7 for its log, and the rest for checkpoints.
budget_scale: 3
trainers: 16
publish_every: 250ms real
origins: 5
groups: 5
partitions: 5
regions: 1
shards: 1
folders: memory
# A history this short would be deleted before the kernel wrote it, which would blur what the disks need.
history: 0s
bound: 120s real
warm_up: 15s real
measure: 170s real
real_read_rate: 2000
faults:
  - {at: 5s real, do: slow-disk, nodes: [origin-2, origin-4], scale: 0.36, writes: 10000, for: 110s real}
  - {at: 115s real, do: slow-disk, nodes: [origin-3, origin-5], scale: 0.36, writes: 10000, for: 20s real}
  - {at: 135s real, do: slow-disk, nodes: [origin-2, origin-4], scale: 0.36, writes: 10000, for: 20s real}
expect:
  - {figure: rows_failed, at_most: 0}
  - {figure: published_share, at_least: 0.98}
  - {figure: publish_worst_ms, at_most: 3000}
  # Members must have fallen behind, status must have said so, and they must have caught up.
  - {figure: most_groups_behind, at_least: 1}
  - {figure: groups_behind, at_most: 0}
  - {figure: origin_members_missing, at_most: 0}
targets:
  - {figure: publish_worst_ms, at_most: 1000}
last_line:
  - publish_worst_ms
  - publish_p99_ms
  - published_share
  - rows_per_second
  - most_groups_behind
  - mean_staleness_real_s
  - cores_busy
