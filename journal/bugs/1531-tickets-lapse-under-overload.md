# Under overload, tickets lapsed before they were used

- **Found by** a model that read the cap on claimed rows in [tickets](../tickets.md), and then loaded a cluster past it.
- **How it showed.** Go trainers published 32,000 rows at a time to one group, and shared 50 of those. With 160 of them, most batches missed a deadline of 60 s.
- **Cause.** The members keep 524,288 claimed rows, and let the older half lapse beyond that. With more than that on their way, a ticket lapsed before its copy came, and the request was claimed again. A claim costs each member about as much as a write.
- **Fix.** The leader keeps the rows of unspent tickets within half of the cap, and refuses other overtaken requests without a claim. A ticket stops counting after 10 s.
- **Test.** `TestNoMoreRowsAreClaimedThanTheMembersKeepAndADeadTrainerHoldsItsShareOnlyBriefly`, in which every request was claimed before the fix.

The cluster and the trainers shared three cores of a busy machine, so the figures are rough. Each is the batches that were acknowledged, with any that failed.

| | 64 trainers for 20 s | 160 trainers for 30 s |
|---|---|---|
| `4783cbfe` | 512, 476 | 283, and 28 failed |
| tickets | 245, 241 | 76, and 113 failed |
| a first form of the fix, in which old tickets still counted | 369 | 625 |
| the fix | 329 | 554 |

The first guess was that the cap was too low. With one 16 times as high, 24 batches were acknowledged and 52 failed. That run of 64 trainers shared its cores with another test, beside which the usual cap gave 83 and no failure.

**What it costs.** If trainers die with tickets for 262,144 rows of a group, an overtaken request gets none for up to 10 s. It still lands whenever nothing has overtaken it. Room goes to whichever copy comes first, so a far trainer waits longer than a near one.

**What is left.** With 64 trainers the rate is still about a third below that of `4783cbfe`, and the longest wait is 23 s against 8. Looking rows up in the ranks took a third of each member's time before the fix.
