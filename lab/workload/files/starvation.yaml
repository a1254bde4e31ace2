# Loud rows take large steps, are read all the time, and alone offer more than
# ten times the reference budget. Creeping rows slide one way by about one fp16
# step a write and are hardly read, so they never win on merit.
tables:
  - {name: items, format: fp16, dimension: 128}
populations:
  - name: loud
    table: items
    share: 0.08
    writes: {changed: 0.63, within: 10s}
    steps: {size: 0.03}
    reads: {share: 0.9, spread: 0.7}
  - name: creeping
    table: items
    share: 0.08
    writes: {changed: 0.63, within: 1m}
    steps: {size: 0.0005, creep: true}
    reads: {share: 0.001}
  - name: still
    table: items
    share: 0.84
    reads: {share: 0.099, skew: 1.05, spread: 0.7}
