# As the reference, but a fifth of the rows are 200 times smaller than the rest, as
# new or rare rows can be. The table's step would round them to zero.
tables:
  - {name: items, format: fp16, dimension: 128}
populations:
  - name: usual
    table: items
    share: 0.8
    writes: {changed: 0.06, within: 1m, skew: 1.05}
    steps: {size: 0.3, spread: 0.5, adagrad: true}
    reads: {share: 0.8, skew: 1.05, spread: 0.7}
  - name: small
    table: items
    share: 0.2
    scale: 0.005
    writes: {changed: 0.06, within: 1m, skew: 1.05}
    steps: {size: 0.3, spread: 0.5, adagrad: true}
    reads: {share: 0.2, skew: 1.05, spread: 0.7}
