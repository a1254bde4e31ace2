about: Whatever tempts a sender to burst, on full links. No window may pass its budget.
rtt: 80ms
warm_up: 10m
measure: 60m
concerned: "*"
faults:
  - {at: 1m, do: loss, links: [training>europe, europe>training], chance: 0.1, for: 30s real}
  - {at: 1m, do: pause, nodes: asia-relay-*, for: 20s real}
  - {at: 1m, do: cut, links: [training>america, america>training], for: 20s real}
  - {at: 1m, do: cut, links: oceania>training, for: 20s real}
  - {at: 8m, do: pause, nodes: asia-relay-1, for: 3s real}
  - {at: 8m, do: cut, links: training>america, for: 3s real}
  - {at: 12m, do: kill, nodes: leader, for: 10s real}
  - {at: 17m, do: pause, nodes: leader, for: 3s real}
  - {at: 21m, do: pause, nodes: leader, for: 15s real}
  - {at: 27m, do: crash-loop, nodes: origin-1, for: 25s real}
  - {at: 34m, do: crash-loop, nodes: europe-relay-1, for: 25s real}
  - {at: 40m, do: budget, links: [training>asia, asia>training], scale: 0.5, for: 30s real}
  - {at: 40m, do: budget, links: training>america, scale: 3, for: 15s real}
expect:
  - {figure: budget_peak, at_most: 1}
  - {figure: ready_after_s, at_least: 0}
  - {figure: false_sickness, at_most: 0, if_measured: true}
