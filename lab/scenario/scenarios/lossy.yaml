about: As direct, on long links that lose packets.
rtt: 80ms
loss: 0.02
targets:
  - {figure: budget_use, at_least: 0.90}
