about: As direct, but the shaper is at the budget, so that any burst is queued or dropped.
shaper: 1
expect:
  - {figure: false_sickness, at_most: 0, if_measured: true}
targets:
  - {figure: mean_staleness_s, at_most: 40}
  - {figure: budget_use, at_least: 0.96}
