# The lowest published churn: 3.08% of parameters an hour (Ekko, OSDI 2022).
# The paper gives no skew, so the rest is as in the reference.
tables:
  - {name: items, format: fp16, dimension: 128}
populations:
  - name: items
    table: items
    share: 1
    writes: {changed: 0.0308, within: 1h, skew: 1.05}
    steps: {size: 0.3, spread: 0.5, adagrad: true}
    reads: {share: 1, skew: 1.05, spread: 0.7}
