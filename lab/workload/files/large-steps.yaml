# The reference with steps four times as large. The rows that cross a link then
# code about 1.5 times smaller, where the reference's code about 1.9.
tables:
  - {name: items, format: fp16, dimension: 128}
populations:
  - name: items
    table: items
    share: 1
    writes: {changed: 0.06, within: 1m, skew: 1.05}
    steps: {size: 1.2, spread: 0.5, adagrad: true}
    reads: {share: 1, skew: 1.05, spread: 0.7}
