about: >-
  After `freshet rollback` has ended, and before the lab can read its rows back, the whole origin dies and relays
  lose their disks. The operator runs `freshet resume`, which raises the versions that the restored rows are shown under.
size: 16MB
warm_up: 2m
measure: 10m
concerned: "*"
rollbacks:
  - {at: 1m, for: 1m, steps: 100}
faults:
  # This holds up the lab's reading.
  - {at: 2m10s, do: drop-large, nodes: origin-*, to: trainer, for: 3m}
  - {at: 3m30s, do: kill, nodes: origin-*, for: 2s real}
  - {at: 3m30s, do: empty-disk, nodes: "europe-relay-*1"}
expect:
  - {figure: operator_resumes, at_least: 1}
  - {figure: rollbacks_done, at_least: 1}
  - {figure: ready_after_s, at_least: 0}
