# For fault runs: every format, dense layers, and rows that are created,
# deleted and created again all the time.
tables:
  - {name: items, format: fp16, dimension: 128}
  - {name: users, format: bf16, dimension: 64}
  - {name: queries, format: int8, dimension: 96}
  - {name: sessions, format: fp32, dimension: 32}
  - {name: towers, format: fp32, dense: true}
populations:
  - name: items
    table: items
    share: 0.55
    writes: {changed: 0.05, within: 1m, skew: 1.05}
    steps: {size: 0.3, spread: 0.5, adagrad: true}
    reads: {share: 0.4, skew: 1.05, spread: 0.7}
  - name: users
    table: users
    share: 0.2
    writes: {changed: 0.04, within: 1m, skew: 1.05, deletes: 0.02}
    steps: {size: 0.3, spread: 0.5, adagrad: true}
    reads: {share: 0.2, skew: 1.05, spread: 0.7}
  - name: queries
    table: queries
    share: 0.149
    writes: {changed: 0.02, within: 1m, skew: 1.05}
    steps: {size: 0.3, spread: 0.5, adagrad: true}
    reads: {share: 0.15, skew: 1.05, spread: 0.7}
  - name: sessions
    table: sessions
    share: 0.1
    absent: 0.4
    writes: {changed: 0.1, within: 1m, skew: 0.8, deletes: 0.4}
    steps: {size: 0.1}
    reads: {share: 0.249, skew: 0.5}
  - name: towers
    table: towers
    share: 0.001
    layers: 2
    writes: {changed: 0.63, within: 1m}
    steps: {size: 0.01}
    reads: {share: 0.001}
