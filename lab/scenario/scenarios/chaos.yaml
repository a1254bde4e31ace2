about: Faults of every kind, drawn from the seed, and then a quiet time in which all must recover.
workload: mixed
size: 128MB
warm_up: 5m
measure: 80m
chaos: 1500ms real
concerned: "*"
expect:
  - {figure: ready_after_s, at_least: 0}
  - {figure: origin_members_missing, at_most: 0}
