# A workload that starves rows

**Problem.** The reference workload cannot show starvation of *creeping* rows: its steps are independent, so a neglected
row drifts only with the square root of time, and its rarely read rows take the largest steps.

**Choice.** `starvation` has 8% of loud rows (written every 10 s, large steps, 90% of the reads) and 8% of creeping
ones (the same tiny step every minute, 0.1% of the reads), in one table. More than 5% are loud, so a top-5% cut never
reaches the rest. Readers hardly meet a creeping row, so their figures come from uniform probes and scans.

**Measured,** one run each, seed 1, at the reference budget, with delta coding. The creeping figures cover six hours;
growth compares the error of the last two with that of the first two. Then the budget falls to a tenth for 30 minutes.

| policy | size, speed, regions | creeping: worst | error growth | warning before the first refusal | ready again after | violations |
|---|---|---|---|---|---|---|
| `priority` | 64 MB, 30, 4 | 598 s | -11% | 662 s | 197 s | 0 |
| `priority` | 32 MB, 60, 2 | 615 s | -11% | 484 s | 216 s | 0 |
| `top-k`, bound off | 32 MB, 60, 2 | 21,556 s | +630% | | | 0 |

In the first run the stalest row served during the overload was 886 s old. In the second, some host dropped out twice
rather than once; I did not find out why. With the bound on, `top-k`'s hosts refused every row from minute 30 to
minute 60, and the run failed for lack of traffic.

The other workloads on `direct` (64 MB, speed 20, four regions, seed 1, one run each, commit 303ddf1), with no violation
and nothing late:

| workload | mean staleness | worst | served error | budget peak |
|---|---|---|---|---|
| `no-skew` | 55.8 s | 541 s | 416e-6 | 0.992 |
| `quickupdate`, at twice the budget | 24.8 s | 591 s | 69e-6 | 0.993 |
| `mixed` | 10.1 s | 593 s | 0.036 | 0.992 |
| `trending` | 0.8 s | 442 s | 13e-6 | 0.992 |
| `ekko` | under 0.01 s | 0.6 s | 0.2e-6 | 0.092 |

In `mixed`, a row that is wrongly absent or wrongly present has an error of about 1.
