# The reference workload. Every headline figure is measured on it, so it never
# changes: add another file beside it. lab/README.md explains the fields.
tables:
  - {name: items, format: fp16, dimension: 128}
populations:
  - name: items
    table: items
    share: 1
    writes: {changed: 0.06, within: 1m, skew: 1.05}
    steps: {size: 0.3, spread: 0.5, adagrad: true}
    reads: {share: 1, skew: 1.05, spread: 0.7}
