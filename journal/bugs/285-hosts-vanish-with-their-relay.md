# Hosts that die with their relay vanish from status

**Open.**

**Found by** a model that tested guards, status and deployment.

**How it showed.** After 4 of 6 plain hosts and a relay died, status had 3 of 3 ready.

**Cause.** Only the relay that a host last chose counts it, and a dead host cannot choose again.

**Fix.** None was tried. Each relay could report the lost hosts that chose another, for the merge to count when that one is silent or has restarted since.

**Tests.** `TestHostsThatAreLostWithTheirRelayAreMissed` is expected to fail.
