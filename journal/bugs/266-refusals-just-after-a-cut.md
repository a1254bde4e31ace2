# Hosts refuse just after a cut of 8 minutes

**Fixed in part.** A bound of about 20 s or less has no room for the default cut and for resuming too. No run has shown that a longer one now holds: the lab's, of 60 s, gains only a second.

**Found by** a model that read the journal for known faults.

**How it showed.** `lab cut8 --size 32MB --speed 15 --regions 3 --seed 204` refused 111 rows.

**Cause.** Resuming takes 3 or 4 real seconds, which the lab multiplies by its speed. [More](refusals-after-a-cut-of-8-minutes.md).

**What was tried.** The same run at speed 3 refused nothing, on cores that were 93% busy. Its stalest row was 854 s old, of 900.
So the default bound has the margin. A short one did not, since only a twelfth of it was kept for resuming.

**Fix.** At least 6 s are kept. Under a bound of less than 72 s cold rows leave earlier, which may cost readers up to the usual 12%.
The lab's run was not repeated, so the gain is worked out, and not measured.

**What is left.** The simulation's bound is 6 s, and its link is already sending the oldest rows first. Its host is 1.5 s old before a cut of 3.2 s.
Resuming takes 0.9 s, and the rows that fell due 1.2 more, so it reaches 6.4 s. We took those for rows that had waited.

**A later trace.** They are mostly the rows that were sent into the cut. The simulation's sender goes on at its full rate for the 2 s until it hangs up, and the next session finds all those rows lacking, with the receiver's frontier for their floor.
So the frontier stands still until all have crossed again. With a sender that stops once 0.2 s of its frames are undelivered, as a congestion window would make it, the test passes.
The simulation was left as it is, since how much a real kernel takes into a cut was not measured. A rule that sends no rows while echoes are late would repeat TCP's, and would stall a region whose way back is full.

**Tests.** `TestAShortBoundLeavesSecondsToResumeAfterTheCut`. `TestAFullLinkOutlastsItsCutUnderAShortBound` is expected to fail. Its host refuses only if the cut breaks the connections.
