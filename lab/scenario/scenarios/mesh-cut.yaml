about: In a mesh with little to spare, Europe is cut off for 10 minutes. Within 10 more, every region must be as fresh as before, and stay so.
topology: mesh
size: 64MB
shards: 1
budget_scale: 0.85
warm_up: 10m
measure: 50m
recover: 10m
concerned: europe-*
faults:
  - {at: 2m, do: cut, links: ["*>europe", "europe>*"], for: 10m}
expect:
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: recovered_worst_minute_s, at_most: 0.5}
  - {figure: recovered_worst_staleness_s, at_most: 10}
  - {figure: false_sickness, at_most: 0, if_measured: true}
