about: One origin node of four dies for good, and one command replaces it. The origin must then stand the loss of another.
origins: 4
warm_up: 5m
measure: 25m
faults:
  - {at: 1m, do: replace, nodes: origin-1, for: 10s real}
  - {at: 15m, do: kill, nodes: origin-2, for: 20s real}
expect:
  - {figure: publish_stall_real_s, at_most: 3}
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: origin_members_missing, at_most: 0}
