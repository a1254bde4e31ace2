about: The headline. Each region is fed through its one link from the training site, and nothing fails.
expect:
  - {figure: false_sickness, at_most: 0, if_measured: true}
targets:
  - {figure: mean_staleness_s, at_most: 40}
  - {figure: worst_staleness_s, at_most: 600}
  - {figure: late_share, at_most: 0.001}
  - {figure: budget_use, at_least: 0.96, precisions: [exact]}
  - {figure: mean_staleness_s, at_most: 0.5, precisions: [auto], speed: 1}
  - {figure: worst_staleness_s, at_most: 60, precisions: [auto], speed: 1}
  - {figure: total_error, at_most: 10e-6, precisions: [auto], speed: 1}
