# The reference churn with every row written at the same rate, so that merging
# saves little. No raw link can hold the bound.
tables:
  - {name: items, format: fp16, dimension: 128}
populations:
  - name: items
    table: items
    share: 1
    writes: {changed: 0.06, within: 1m, skew: 0}
    steps: {size: 0.3, spread: 0.5, adagrad: true}
    reads: {share: 1, skew: 0, spread: 0.7}
