about: >-
  Each region has 504 hosts, and all of Europe's are killed at once. Its 48 relays start on their disks, and the rest on empty ones.
  Its link must carry no more than the others. The links have room to spare here, so that more would show.
size: 64MB
speed: 2
budget_scale: 8
warm_up: 1m
measure: 7m
shards: 24
copies: {europe: 21, asia: 21, america: 21, oceania: 21}
concerned: europe-*
faults:
  - {at: 3m, do: empty-disk, nodes: europe-host-*}
  - {at: 3m, do: kill, nodes: europe-relay-*}
expect:
  - {figure: extra_bytes_share, at_most: 0.1}
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: ready_after_s, at_least: 0}
  - {figure: false_sickness, at_most: 0, if_measured: true}
targets:
  - {figure: others_rise, at_most: 0.1, precisions: [exact, fixed]}
