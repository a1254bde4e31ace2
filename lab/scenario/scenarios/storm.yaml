about: Europe is cut off for 30 minutes. It must refuse in time, come back without flapping, and cost the other regions nothing.
measure: 80m
concerned: europe-*
faults:
  - {at: 10m, do: cut, links: ["*>europe", "europe>*"], for: 30m}
expect:
  - {figure: dropouts, at_least: 1, at_most: 1}
  - {figure: bystanders_not_ready, at_most: 0}
  # A mesh misses this, on a usual mean of a few real milliseconds. See journal/losing-a-neighbour.md.
  - {figure: others_rise, at_most: 0.10, precisions: [exact, fixed]}
  # With auto hardly a row waits, and a tenth of next to nothing is noise.
  - {figure: others_rise_s, at_most: 0.5, precisions: [auto]}
  - {figure: others_rise_s, at_most: 0.1, topology: mesh}
  - {figure: ready_after_s, at_least: 0}
  - {figure: estimates_shown, at_least: 1}
  - {figure: false_sickness, at_most: 0, if_measured: true}
targets:
  - {figure: ready_after_s, at_most: 1320, topology: direct}
  - {figure: ready_after_s, at_most: 300, topology: mesh}
  - {figure: step_rise, at_most: 0.25, precisions: [auto]}
