# A region stays out after a short cut, if the egress only just misses the target

**Fixed in part.** It came with [the fix of bug 1261](../serving-comes-before-catching-up.md). No answer is wrong, and no budget is broken.

**Found by** a model that [tested that fix](../tries-against-precedence-and-the-broker.md) on real processes.

**How it shows.** Four regions have no links to each other, and share an `egress`. The target is 8 s, and the bound 12. A trainer writes 300 of 4,000 rows a second, at random, and each has 1 KiB.
One region is cut off for 15 s. No other region refused in any run.

| egress | the regions' age with no fault | probes that it failed after the cut, about one a second, on `c18d1f92` | and now |
|---|---|---|---|
| 7.0 Mbit/s | 7 s | 15 | 15 |
| 6.2 Mbit/s | 8 s | 20 | 56 |
| 5.9 Mbit/s | 9 s | 28 | **all 200,** and it was then 192 s old. In a second run, all 120 |

**Cause.** The serving regions first get what they need for their *target*. They were missing it on 1.46 Mbit/s each, so they now take 1.52, and leave 1.26. That is too little for the bound.
Nothing ends this until the load falls. The design foresaw it, but took the old outcome to be that all regions refuse. On direct links, equal parts had let all of them serve.

**Options.** Each gives up something that the rule was made for.

| option | what it would cost |
|---|---|
| Always leave a region its equal part | A healthy region that needs more than its own would refuse again. Not built. |
| Yield the equal part only to what the others need for their *bound* | They would pass their target during any long catch-up. Not built. |
| That, but only once the catch-up has stopped gaining | A pressed region sits at its deadline, here 94% of the bound. Beside a catch-up that can never end, any change of leader would make it refuse. Not built. |
| **That, but only up to half way from the target to the bound** | Kept. It leaves the bug where the regions are beyond half way even with equal parts. |

**Fix.** A connection whose catching up has set no new low for a whole target has *stalled*, and stays so until it serves. While one has, the egress goes by the others' need for the half-way age.

Here the bound is 24 s, so half way is about 15 s, and the cut lasts 30 s. Each row is one run on real processes, with 120 probes after the cut. No other region refused, and the fullest window had 99.2% of the egress.

| egress | the regions' age with no fault | probes failed on `102c2244` | and now | the others' greatest age, now |
|---|---|---|---|---|
| 5.2 Mbit/s | 13 s | all | 47 | 14.6 s |
| 4.6 Mbit/s | 16 s | not run | **all** | 16.3 s |

The first table's case, 5.9 Mbit/s under a bound of 12 s, lies just at half way. Before, the region got 0.9 Mbit/s and never returned. Now it got 1.4, and still failed all 120 probes. It came back after 135 s in another run, which began on starved cores.
The three scripts of bug 1261 still pass.

**What it costs.** Beside a region that cannot catch up, the others miss their target until it does.

**Tests.** `TestAStalledRegionGetsWhatTheOthersCanSpareHalfWayToTheirBound`, `TestCatchingUpHasStalledFromATargetWithoutAGainUntilItEnds` and `TestAServingReceiverCanDoWithLessThanItsTargetNeeds` each failed without their part of the fix.
`TestARegionReturnsIfTheEgressHoldsTheBoundForAll` is still expected to fail, with the same limit. Its regions now also say what they need for the half-way age.
