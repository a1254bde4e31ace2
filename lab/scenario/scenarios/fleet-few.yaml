about: As fleet, with 8 hosts in each region in place of 504. It is what fleet is compared with.
size: 64MB
speed: 2
budget_scale: 8
warm_up: 1m
measure: 5m
shards: 4
copies: {europe: 2, asia: 2, america: 2, oceania: 2}
expect:
  - {figure: false_sickness, at_most: 0, if_measured: true}
