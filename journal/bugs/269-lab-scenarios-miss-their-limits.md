# `shared-egress-storm`, `long-cut` and `restart-behind-relay` miss their limits, and `cost` goes stale for 10 s

**Open.**

**Found by** a model that read the journal for known faults.

**How it showed.** Once each in [the fault scenarios](../fault-scenarios-after-the-rebuild.md), and in every full [run of `cost`](../runs-of-cost.md).

**Cause.** Not traced.

**What was tried, and what is left.** They were not played again.

**Test.** They have no expected failure.
