# The reference, with a fifth of the model in one dense layer that keeps changing.
tables:
  - {name: items, format: fp16, dimension: 128}
  - {name: tower, format: fp32, dense: true}
populations:
  - name: items
    table: items
    share: 0.8
    writes: {changed: 0.06, within: 1m, skew: 1.05}
    steps: {size: 0.3, spread: 0.5, adagrad: true}
    reads: {share: 0.99995, skew: 1.05, spread: 0.7}
  - name: tower
    table: tower
    share: 0.2
    layers: 1
    writes: {changed: 0.63, within: 1m}
    steps: {size: 0.01}
    reads: {share: 0.00005}
