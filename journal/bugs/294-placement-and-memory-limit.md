# A shard's copies may share a place, and a changed memory limit went unseen

**Fixed.**

**Found by** a model that read the chart against the source of Kubernetes.

**How it showed.** By reading only.

**Cause.** No label has the shard of a host. The limit was read once.

**Fix.** The hard limit is read again every 5 seconds. Each shard has [a set of its own](../a-set-for-each-node.md), whose pods may not all share a place. `memory.high` counts too, on the group or above it. That was tested on files, and not in a real cgroup.

**Tests.** `TestAThrottlingLimitIsSeenOnAGroupOrAboveIt`, `TestAChangedMemoryLimitIsSeen`, `TestTheSchedulerCanTellWhichHostsHoldTheSameShard`.
