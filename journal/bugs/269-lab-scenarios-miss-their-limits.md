# `shared-egress-storm`, `long-cut` and `restart-behind-relay` miss their limits, and `cost` goes stale for 10 s

**Open.**

**Found by** a model that read the journal for known faults.

**How it showed.** Once each in [the fault scenarios](../fault-scenarios-after-the-rebuild.md), and in every full [run of `cost`](../runs-of-cost.md).

**Cause.** Not traced.

**What was tried, and what is left.** `restart-behind-relay` was played again at the same size, on cores that were 46% busy. It was ready after 290 s, where 300 are allowed and the first run took 327.
Those differ by under 4 real seconds, and the first is still not traced. The others were not played again.

**Test.** They have no expected failure.
