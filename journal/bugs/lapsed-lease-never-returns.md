# A lone relay whose lease lapsed stayed at a sixth of the link

**How it showed.** The way back had a tenth of the budget, and one of two relays was dead. After a cut of 2 s, or a restart of group 0's leader, the other took in 0.11 to 0.18 of the link for good.
In one run its region then refused, though the trainer needed only 45% of the link.

**Found by.** A tester of the budget, attacking the fix for [bug 76](76-the-way-back.md), which brought it to regions that have only a link to the origin.

**Cause.** Without a lease a relay has a small share of the way back, and reads slowly to match. Its receive buffer was still sized for the whole link, and the sender kept it full.
So each vote from the witness waited there for longer than the 2 s that it lasts, and the lease never returned.

**Fix.** Where the way back is narrow, a node without a lease has a receive buffer of a tenth of a second of what it may now read.

**Which was worse.** This bug. Bug 76 left a lone relay two thirds of the link, and this one a sixth. Had it not been mended, the fix for bug 76 would have had to be undone.

**Tests.** `TestANodeWhoseLeaseHasLapsedReadsTheNextVoteInTime`. The tester's cases take two minutes each, and were run by hand, once each, with 80 ms round trips. The link's share of its budget from 25 to 60 s later:

| | before | after |
|---|---|---|
| 4 Mbit/s, a cut of 2 s | 0.18 | 0.98 |
| 4 Mbit/s, the leader restarts | 0.17 | 0.86 |
| 16 Mbit/s, a cut of 2 s | 0.11 | 0.99 |

The case in which the region refused passed twice in two runs. Wider links were not run.

**Cost.** Before Linux 5.14 a buffer cannot be given back to the kernel, so such a node opens its connections again when it gains a lease.
That was not run. If it takes longer than the lease lasts, it could repeat.
