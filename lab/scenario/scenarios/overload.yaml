about: The budget falls to a tenth. A warning must come first, hosts must refuse in time, and they must return by themselves.
measure: 80m
concerned: "*"
faults:
  - {at: 5m, do: budget, links: training>*, scale: 0.1, for: 25m}
expect:
  - {figure: dropouts, at_least: 1, precisions: [exact]}
  - {figure: warning_lead_s, at_least: 60, precisions: [exact]}
  # Rounded rows may hold the bound even then.
  - {figure: warning_lead_s, at_least: 60, precisions: [auto, fixed], if_measured: true}
  - {figure: ready_after_s, at_least: 0}
  - {figure: false_sickness, at_most: 0, if_measured: true}
