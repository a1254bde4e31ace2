about: Europe is cut off for 8 minutes at the reference load. With the default settings no host may refuse.
warm_up: 15m
measure: 20m
concerned: europe-*
faults:
  - {at: 3m, do: cut, links: ["*>europe", "europe>*"], for: 8m}
expect:
  - {figure: rows_failed, at_most: 0}
  - {figure: false_sickness, at_most: 0, if_measured: true}
