# The chart's rolling update could take a second node down

**Fixed.**

**Found by** a model that read the chart against the source of Kubernetes.

**How it showed.** By reading only.

**Cause.** A rolling update heeds no disruption budget, and a StatefulSet has one range of ordinals.

**Fix.** The sets are `OnDelete`, so the operator now restarts pods. Unready hosts may be evicted. Each listed node has [a set of its own](../a-set-for-each-node.md), which Helm never deletes, so any can be unlisted and runs until its successor is ready.

**Tests.** `TestAnUpgradeStopsNoNodeAndAMissingPodRaisesAnAlert`, `TestANodeInTheMiddleOfASiteCanBeReplaced`.
