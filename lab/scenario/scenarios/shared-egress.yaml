about: A mesh in which all that leaves the training site shares one link's budget. The aim is a mean within 1.25 times that of direct.
topology: shared-egress
targets:
  - {figure: late_share, at_most: 0.001}
