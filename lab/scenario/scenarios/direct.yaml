about: The headline. Each region is fed through its one link from the training site, and nothing fails.
targets:
  - {figure: mean_staleness_s, at_most: 40}
  - {figure: worst_staleness_s, at_most: 600}
  - {figure: late_share, at_most: 0.001}
  - {figure: budget_use, at_least: 0.96}
