about: As direct, on long links that lose packets.
rtt: 80ms
loss: 0.02
expect:
  - {figure: false_sickness, at_most: 0, if_measured: true}
targets:
  - {figure: budget_use, at_least: 0.90}
