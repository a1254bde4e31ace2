# A load pushed a serving model past its bound, because another model had filled the relays

**Fixed.** It came with [the fix of bug 2000](2000-a-full-region-holds-back-its-own-deletes.md). No answer was wrong.

**Found by** a model that [tested that fix](../tries-against-the-pacer-the-stall-and-the-plan.md) on real processes.

**How it showed.** The model `ads` fills two relays under real memory limits. The base model gains no rows, and serves on under a bound of 240 s. Its link then carries 0.27 of its budget of 1 Mbit/s, and 12,000 of its rows are published again in bulk.

| build | rows granted in the first 40 s | greatest age | lookups |
|---|---|---|---|
| `102c2244` | 4,000 | 160 s | answered |
| with the fix of bug 2000 | 7,600 | 322 s | **84 probes refused, a second apart, until the run ended** |
| now | 3,800 | 170 s | answered |

In an earlier run the relays were full only at times. The load then got 11,600 rows where `102c2244` gave 6,600, and the age stayed within the bound.

**Cause.** A relay reported one list of stopped partitions for all its models. The pacer leaves out a stopped partition when it asks whether a link is slower than its budget. So it never asked that for the model that still served, and went by the budget.

**Fix.** Each model's report has its own list. A change of relays still counts a partition that any model has stopped.

**Test.** `TestAModelThatHasFilledTheRelaysLeavesTheOthersPaced`, which failed without the fix.
