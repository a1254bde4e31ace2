# A quarter of the model changes each minute, by steps too large to code well. That is
# ten times the reference budget, and no policy can hold the bound.
tables:
  - {name: items, format: fp16, dimension: 128}
populations:
  - name: items
    table: items
    share: 1
    writes: {changed: 0.25, within: 1m, skew: 0}
    steps: {size: 1, spread: 0.5}
    reads: {share: 1, skew: 1.05, spread: 0.7}
