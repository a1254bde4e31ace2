about: The regions have links to each other too. Figures of a few seconds count only with --speed 1.
topology: mesh
rtt: 80ms
expect:
  - {figure: false_sickness, at_most: 0, if_measured: true}
targets:
  - {figure: mean_staleness_s, at_most: 2}
  - {figure: p99_staleness_s, at_most: 5}
