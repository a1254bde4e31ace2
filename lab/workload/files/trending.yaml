# Hot rows move, and reads do not follow writes. Every 10 minutes the most
# written 1% of rows go cold and the next take their place. The most read rows
# are in the cold half of the write order, and move every 7 minutes.
tables:
  - {name: items, format: fp16, dimension: 128}
populations:
  - name: items
    table: items
    share: 1
    writes: {changed: 0.06, within: 1m, skew: 1.05, move: {every: 10m, by: 0.01}}
    steps: {size: 0.3, spread: 0.5, adagrad: true}
    reads: {share: 1, skew: 1.05, spread: 0.7, move: {from: 0.5, every: 7m, by: 0.005}}
