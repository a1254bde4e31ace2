about: >-
  Two models of one size share the links equally, and the neighbour publishes ten times what its share can carry. The figures are the
  other's. The links have the reference budget of both together, so `direct` at the same size is that model alone on half of it.
size: 256MB
budget_scale: 2
neighbour: {workload: flood, share: 0.5}
expect:
  - {figure: rows_failed, at_most: 0}
  - {figure: neighbour_load, at_least: 10}
last_line: [mean_staleness_s, rows_failed, neighbour_load, neighbour_rows_failed]
