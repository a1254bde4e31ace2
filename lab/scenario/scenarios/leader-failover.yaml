about: At full load, the origin node that leads the most groups is killed, then paused, then isolated.
measure: 45m
faults:
  - {at: 10m, do: kill, nodes: leader, for: 20s real}
  - {at: 22m, do: pause, nodes: leader, for: 20s real}
  - {at: 34m, do: isolate, nodes: leader, for: 20s real}
expect:
  - {figure: publish_stall_real_s, at_most: 3}
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: false_sickness, at_most: 0, if_measured: true}
