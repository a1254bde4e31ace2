about: >-
  In the middle of direct, the budget falls by a fifth. The grid must coarsen, so that
  within 10 minutes the rows are as fresh as before, and stay so in every minute.
precision: auto
speed: 1
size: 256MB
measure: 30m30s
settle: 10m
faults:
  - {at: 0m, do: budget, links: training>*, scale: 0.8, for: 30m}
expect:
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: settled_worst_minute_s, at_most: 0.5, precisions: [auto], speed: 1}
  - {figure: false_sickness, at_most: 0, if_measured: true}
