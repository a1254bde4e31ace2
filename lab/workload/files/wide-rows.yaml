# As no-skew, with rows of 1 KiB. Many bytes then cost little CPU, which suits a scenario about disks.
tables:
  - {name: items, format: fp32, dimension: 256}
populations:
  - name: items
    table: items
    share: 1
    writes: {changed: 0.06, within: 1m, skew: 0}
    steps: {size: 0.3, spread: 0.5, adagrad: true}
    reads: {share: 1, skew: 0, spread: 0.7}
