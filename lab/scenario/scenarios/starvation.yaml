about: >-
  For six hours, large and often-read changes could fill the budget, while other rows creep by tiny steps
  and are hardly read. They must meet the bound, and their error must not grow. Then what can reach a region
  falls to about a tenth of one link: a warning must come first, hosts must refuse in time, and they must return by themselves.
workload: starvation
size: 32MB
speed: 30
measure: 8h
concerned: "*"
faults:
  - {at: 6h, do: budget, links: training>*, scale: 0.1, for: 30m, topologies: [direct]}
  # Regions with links to each other share all four from the training site. At 32MB this is the least budget allowed.
  - {at: 6h, do: budget, links: training>*, scale: 0.032, for: 30m, topologies: [mesh, shared-egress]}
expect:
  - {figure: creeping_worst_staleness_s, at_most: 900}
  - {figure: creeping_error_growth, at_most: 0.25, precisions: [exact]}
  # A creeping row that rounding held still would have no served error, and ever more total error.
  - {figure: creeping_total_error_growth, at_most: 0.25, precisions: [auto, fixed]}
  - {figure: not_ready_before_faults, at_most: 0}
  - {figure: dropouts, at_least: 1, precisions: [exact]}
  - {figure: warning_lead_s, at_least: 60, precisions: [exact]}
  # Rounded rows may hold the bound even then.
  - {figure: warning_lead_s, at_least: 60, precisions: [auto, fixed], if_measured: true}
  - {figure: ready_after_s, at_least: 0}
  - {figure: false_sickness, at_most: 0, if_measured: true}
