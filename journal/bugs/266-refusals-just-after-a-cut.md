# Hosts refuse just after a cut of 8 minutes

**Open.** It has shown only under a bound of a real minute or less.

**Found by** a model that read the journal for known faults.

**How it showed.** `lab cut8 --size 32MB --speed 15 --regions 3 --seed 204` refused 111 rows.

**Cause.** Resuming takes 3 or 4 real seconds, which the lab multiplies by its speed. [More](refusals-after-a-cut-of-8-minutes.md).

**What was tried, and what is left.** The same run at speed 3 refused nothing, on cores that were 93% busy. Its stalest row was 854 s old, of 900.
So the default bound has the margin. A short one does not, since the twelfth of it that is kept for resuming is then too little.

**Test.** `TestAFullLinkOutlastsItsCutUnderAShortBound` is expected to fail. Its host refuses only if the cut breaks the connections.
