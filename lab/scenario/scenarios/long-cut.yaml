about: Europe is cut off for six hours, in which nearly every row changes. The origin's memory must level off.
size: 128MB # at this speed it needs about 12 cores
speed: 40
measure: 500m
concerned: europe-*
faults:
  - {at: 10m, do: cut, links: ["*>europe", "europe>*"], for: 6h}
expect:
  # A base for every row, and its bookkeeping. The changes themselves are 40 models.
  - {figure: origin_memory_growth, at_most: 2}
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: ready_after_s, at_least: 0}
  - {figure: false_sickness, at_most: 0, if_measured: true}
