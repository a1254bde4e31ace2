# A region stays out after a short cut, if the egress only just misses the target

**Open.** It came with [the fix of bug 1261](../serving-comes-before-catching-up.md). No answer is wrong, and no budget is broken.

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

**No fix was tried,** since each choice gives up something that the rule was made for.

| option | what it would cost |
|---|---|
| Always leave a region its equal part | A healthy region that needs more than its own would refuse again. |
| Yield the equal part only to what the others need for their *bound* | They would pass their target during any long catch-up. |
| That, but only once the catch-up has stopped gaining, as a model's does on a connection | More state. It looks best. |

**Test.** `TestARegionReturnsIfTheEgressHoldsTheBoundForAll`, which is expected to fail.
