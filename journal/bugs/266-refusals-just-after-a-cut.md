# Hosts refuse just after a cut of 8 minutes

**Open.**

**Found by** a model that read the journal for known faults.

**How it showed.** `lab cut8 --size 32MB --speed 15 --regions 3 --seed 204` refused 111 rows.

**Cause.** Resuming takes 3 or 4 real seconds, which the lab multiplies by its speed. [More](refusals-after-a-cut-of-8-minutes.md).

**What was tried, and what is left.** A run at real speed would show it or rule it out. None was made.

**Test.** It has no expected failure.
