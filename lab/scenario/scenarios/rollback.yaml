about: >-
  For one minute every step is 100 times its usual size, and then `freshet rollback` undoes that.
  The leader that runs the rollback dies meanwhile. The trainer goes on as soon as the command has ended.
warm_up: 15m
measure: 12m
rollbacks:
  - {at: 1m, for: 1m, steps: 100}
faults:
  - {at: 2m10s, do: kill, nodes: origin-1, for: 2m}
expect:
  - {figure: rows_failed, at_most: 0}
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: undone_after_s, at_least: 0}
targets:
  - {figure: undone_after_s, at_most: 120}
last_line: [undone_after_s, restored_after_s, rows_rolled_back, mean_staleness_s, worst_staleness_s, rows_failed]
