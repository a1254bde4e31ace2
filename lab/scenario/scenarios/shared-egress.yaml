about: A mesh in which all that leaves the training site shares one link's budget. The aim is a mean within 1.25 times that of direct.
topology: shared-egress
expect:
  - {figure: false_sickness, at_most: 0, if_measured: true}
targets:
  - {figure: late_share, at_most: 0.001}
