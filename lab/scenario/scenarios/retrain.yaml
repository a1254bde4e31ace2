about: >-
  A release as large as the model is imported while the live one trains. Meanwhile a relay and an origin leader die, and
  Europe is cut off for 3 minutes. Then the release is promoted, the trainer moves over, and Europe goes back and forward again.
measure: 260m
import: {at: 5m, scale: 1, release: true}
concerned: europe-relay-1
faults:
  - {at: 35m, do: kill, nodes: europe-relay-1, for: 5m}
  - {at: 65m, do: kill, nodes: leader, for: 5m}
  - {at: 95m, do: cut, links: ["*>europe", "europe>*"], for: 3m}
expect:
  - {figure: rows_failed, at_most: 0}
  - {figure: retrained_rows_failed, at_most: 0}
  - {figure: ranked_rows_failed, at_most: 0}
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: switch_real_s, at_least: 0}
targets:
  - {figure: loaded_after_s, at_most: 14400}
  - {figure: switch_real_s, at_most: 5}
last_line: [loaded_after_s, loading_mean_staleness_s, switch_real_s, rows_failed]
