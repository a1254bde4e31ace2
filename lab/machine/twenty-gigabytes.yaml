# For separate machines: see docs/separate-machines.md. The faults are the operator's to make.
about: A 20 GB model at real speed. Steady state, then an origin leader and a relay lose power, then Europe is cut off for 30 minutes.
size: 20GB
speed: 1
rtt: 80ms
# With so many origin nodes and relays, each should need about 8 GB of memory and of disk.
origins: 32
dedicated_relays: true
relays: 8
measure: 78m
concerned: europe-*
faults:
  - {at: 18m, do: kill, nodes: leader, for: 1m}
  - {at: 18m, do: kill, nodes: asia-relay-1, for: 1m}
  - {at: 23m, do: cut, links: ["*>europe", "europe>*"], for: 30m}
expect:
  - {figure: dropouts, at_least: 1, at_most: 1}
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: others_rise, at_most: 0.10}
  - {figure: ready_after_s, at_least: 0}
targets:
  - {figure: calm_mean_staleness_s, at_most: 40}
  - {figure: calm_worst_staleness_s, at_most: 600}
  - {figure: calm_late_share, at_most: 0.001}
  - {figure: budget_use, at_least: 0.96}
  - {figure: ready_after_s, at_most: 1320}
