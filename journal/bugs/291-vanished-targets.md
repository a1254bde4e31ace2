# No alert began when the origin's pods vanished

**Fixed.**

**Found by** a model that tested guards, status and deployment.

**How it showed.** 60 s after all targets went, nothing was pending.

**Cause.** The rules needed `up == 0`, and a pod with no address is no target.

**Fix.** `FreshetNoLeader` also fires for an origin that had targets within a day and has none. The chart adds `FreshetPodsMissing`. An origin that is removed on purpose alerts for a day.

**Tests.** A case in `alerts_test.yaml`, and `TestAnUpgradeStopsNoNodeAndAMissingPodRaisesAnAlert`.
