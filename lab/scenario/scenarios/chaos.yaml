about: Faults of every kind, drawn from the seed, and then a quiet time in which all must recover. Releases come and go throughout.
workload: mixed
size: 128MB
warm_up: 5m
measure: 80m
chaos: 1500ms real
import: {at: 0s, scale: 0.004, churn: true}
concerned: "*"
expect:
  - {figure: ready_after_s, at_least: 0}
  - {figure: origin_members_missing, at_most: 0}
