about: In a mesh, Europe loses its link to the training site, and later Asia is lost altogether. Rows must find another way.
topology: mesh
measure: 70m
concerned: asia-*
faults:
  - {at: 10m, do: cut, links: [training>europe, europe>training], for: 20m}
  - {at: 35m, do: kill, nodes: asia-*, for: 20m}
expect:
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: ready_after_s, at_least: 0}
  - {figure: false_sickness, at_most: 0, if_measured: true}
