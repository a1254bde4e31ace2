about: As storm, but Europe's catching up comes out of the same egress budget as the others' fresh rows.
topology: shared-egress
measure: 100m
concerned: europe-*
faults:
  - {at: 10m, do: cut, links: ["*>europe", "europe>*"], for: 30m}
expect:
  - {figure: dropouts, at_least: 1, at_most: 1}
  - {figure: bystanders_not_ready, at_most: 0}
  - {figure: others_rise, at_most: 0.10, precisions: [exact, fixed]}
  # With auto hardly a row waits, and a tenth of next to nothing is noise.
  - {figure: others_rise_s, at_most: 0.5, precisions: [auto]}
  - {figure: ready_after_s, at_least: 0}
  - {figure: false_sickness, at_most: 0, if_measured: true}
