about: An origin node's clock jumps by an hour, and later the node restarts. Its waiting rows must keep their deadlines.
warm_up: 12m
measure: 26m
faults:
  - {at: 1m, do: clock, nodes: origin-1, by: 1h, for: 1m}
  - {at: 9m, do: kill, nodes: origin-1, for: 10s}
expect:
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: rows_failed, at_most: 0}
