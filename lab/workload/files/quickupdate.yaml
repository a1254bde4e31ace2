# The highest published churn: 58% of the model in 10 minutes (QuickUpdate,
# NSDI 2024). The rest is as in the reference. One link at the reference budget
# cannot carry it.
tables:
  - {name: items, format: fp16, dimension: 128}
populations:
  - name: items
    table: items
    share: 1
    writes: {changed: 0.58, within: 10m, skew: 1.05}
    steps: {size: 0.3, spread: 0.5, adagrad: true}
    reads: {share: 1, skew: 1.05, spread: 0.7}
