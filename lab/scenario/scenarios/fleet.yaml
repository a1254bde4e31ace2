about: >-
  Each region has 504 hosts. The origin, the links and the readers should not notice: compare with
  fleet-few. The links have room to spare, so that more bytes would show. It needs 16 cores and 32 GB.
size: 64MB
speed: 2
budget_scale: 8
warm_up: 1m
measure: 5m
shards: 24
copies: {europe: 21, asia: 21, america: 21, oceania: 21}
expect:
  - {figure: false_sickness, at_most: 0, if_measured: true}
