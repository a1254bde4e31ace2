about: As direct, on half the budget. Exact rows cannot hold the bound there, and rounded ones must.
precision: auto
budget_scale: 0.5
speed: 1
size: 256MB
expect:
  - {figure: rows_failed, at_most: 0, precisions: [auto]}
  - {figure: mean_staleness_s, at_most: 3, precisions: [auto], speed: 1}
  - {figure: total_error, at_most: 50e-6, precisions: [auto], speed: 1}
  - {figure: false_sickness, at_most: 0, if_measured: true}
