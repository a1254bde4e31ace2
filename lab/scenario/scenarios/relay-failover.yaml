about: At full load, one relay of each region is killed, and comes back ten minutes later.
measure: 40m
faults:
  - {at: 10m, do: kill, nodes: "*-relay-1", for: 10m}
expect:
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: ready_after_s, at_least: 0}
  - {figure: false_sickness, at_most: 0, if_measured: true}
