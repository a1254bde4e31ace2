about: >-
  Each region has 504 hosts. The origin, the links and the readers should not notice: compare with
  --shards 4 --copies 2. It needs about 24 cores and 32 GB.
size: 32MB
speed: 5
warm_up: 10m
measure: 10m
shards: 24
copies: {europe: 21, asia: 21, america: 21, oceania: 21}
