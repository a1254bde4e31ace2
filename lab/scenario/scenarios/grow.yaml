about: >-
  At full load, three origin nodes become six and then four. A node loses power during each change.
  Europe's link has room for every change, so any row that crossed twice would show in its bytes.
size: 128MB
warm_up: 15m
measure: 35m
widths: {training>europe: 10}
faults:
  - {at: 1m, do: add-origins, count: 3}
  - {at: 90s, do: power-loss, nodes: origin-2, for: 10s real}
  - {at: 18m, do: drain, nodes: [origin-1, origin-5]}
  - {at: 1100s, do: power-loss, nodes: origin-4, for: 10s real}
expect:
  - {figure: publishes_failed, at_most: 0}
  - {figure: publish_stall_real_s, at_most: 3}
  - {figure: rows_failed, at_most: 0}
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: origin_members_missing, at_most: 0}
  - {figure: origin_unevenness, at_most: 1}
  - {figure: move_bytes_share, at_most: 0.05}
  - {figure: false_sickness, at_most: 0}
