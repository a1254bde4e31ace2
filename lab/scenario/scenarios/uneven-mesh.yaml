about: >-
  Two pairs of regions have no link, and the other links differ sixfold. No link alone could hold the bound
  for Oceania, which then loses its link to the training site too.
topology: mesh
size: 128MB
budget_scale: 0.5
widths: {training>europe: 3, training>asia: 2, training>oceania: 0.5, europe>america: 2, asia>america: 0, europe>oceania: 0}
warm_up: 10m
measure: 50m
faults:
  - {at: 20m, do: cut, links: [training>oceania, oceania>training], for: 20m}
expect:
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: false_sickness, at_most: 0, if_measured: true}
