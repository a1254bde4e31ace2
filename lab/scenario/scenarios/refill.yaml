about: >-
  Europe loses a host's disk, a relay's, and then both relays' at once. All must be filled from
  inside the region. The links have room to spare here, so that bytes which need not cross would show.
budget_scale: 8
warm_up: 10m
# A second plain host, so that each shard has one that is not concerned and must serve throughout.
copies: {europe: 4}
concerned: europe-host-0-1
faults:
  - {at: 2m, do: empty-disk, nodes: europe-host-0-1}
  - {at: 7m, do: empty-disk, nodes: europe-relay-1}
  - {at: 14m, do: empty-disk, nodes: europe-relay-*}
expect:
  - {figure: extra_bytes_share, at_most: 0.1}
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: ready_after_s, at_least: 0}
  - {figure: false_sickness, at_most: 0, if_measured: true}
