# The chart's rolling update could take a second node down

**Fixed in part.**

**Found by** a model that read the chart against the source of Kubernetes.

**How it showed.** By reading only.

**Cause.** A rolling update heeds no disruption budget, and a StatefulSet has one range of ordinals.

**Fix.** The sets are `OnDelete`, so the operator now restarts pods. Unready hosts may be evicted. A node in the middle of a set still cannot be unlisted: that needs a set for each node.

**Tests.** `TestAnUpgradeStopsNoNodeAndAMissingPodRaisesAnAlert`. `TestANodeInTheMiddleOfASiteCanBeReplaced` is expected to fail.
