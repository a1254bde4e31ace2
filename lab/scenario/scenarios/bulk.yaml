about: >-
  A table as large as the model is imported while the trainer runs, and Europe is cut off for 3 minutes.
  The cluster must pace the import so that no host refuses.
measure: 250m
import: {at: 5m, scale: 1}
faults:
  - {at: 65m, do: cut, links: ["*>europe", "europe>*"], for: 3m}
expect:
  - {figure: rows_failed, at_most: 0}
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: loaded_after_s, at_least: 0}
targets:
  - {figure: loaded_after_s, at_most: 14400}
last_line: [loaded_after_s, loading_mean_staleness_s, worst_staleness_s, rows_failed]
