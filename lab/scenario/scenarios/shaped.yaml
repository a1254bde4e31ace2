about: As direct, but the shaper is at the budget, so that any burst is queued or dropped.
shaper: 1
targets:
  - {figure: mean_staleness_s, at_most: 40}
  - {figure: budget_use, at_least: 0.96}
