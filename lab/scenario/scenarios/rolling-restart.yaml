about: At full load, every node is stopped and started in turn, as in an upgrade.
measure: 60m
concerned: "*"
faults:
  - {at: 10m, do: roll, nodes: "*"}
expect:
  - {figure: rows_failed, at_most: 0}
  - {figure: dropouts, at_most: 1}
  - {figure: publish_stall_real_s, at_most: 3}
  - {figure: false_sickness, at_most: 0, if_measured: true}
