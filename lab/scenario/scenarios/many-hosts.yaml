about: >-
  Europe has four times the hosts of any other region, and all restart at once: its relays on their disks, and the rest empty.
  Its link must carry no more than the others. The links have room to spare here, so that more would show.
size: 128MB
budget_scale: 8
warm_up: 5m
measure: 15m
copies: {europe: 12}
concerned: europe-*
faults:
  - {at: 2m, do: empty-disk, nodes: europe-host-*}
  - {at: 2m, do: kill, nodes: europe-relay-*}
expect:
  - {figure: extra_bytes_share, at_most: 0.1}
  - {figure: ready_after_s, at_least: 0}
