about: In a mesh, a link between regions and later one from the training site carry a twentieth of their budgets. Rows must find another way.
topology: mesh
size: 128MB
warm_up: 2m
measure: 80m
faults:
  - {at: 5m, do: narrow, links: asia>europe, scale: 0.05, for: 25m}
  - {at: 45m, do: narrow, links: training>europe, scale: 0.05, for: 25m}
expect:
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: false_sickness, at_most: 0, if_measured: true}
