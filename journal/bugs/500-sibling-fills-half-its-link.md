# A surviving relay at times fills under half of its link

**Open.** Found by CI, in `TestASiblingFillsALinkWhoseWayBackHasATenthOfItsBudget`. From 20 to 40 s after a relay's death, the link carried 0.47 of its budget. The cause is not traced.

| code | cores a run | runs under 0.9 | worst |
|---|---|---|---|
| `b2b75030` | 4 | 2 of 6 | 0.39 |
| `b2b75030`, beside builds | under 2 | 4 of 14 | 0.42 |
| the same, without 262's change to `slowOnPurpose` | 1 | 1 of 10 | 0.23 |
| `38f5bfc9` | 1 | 0 of 9 | 0.99 |
| `172943cd` | 1 | 1 of 10 | 0.27 |

All but the first row had overloaded cores. So the bug seems to be old, but the fixes to feeds may have made it more frequent.

**Test.** That test keeps its limit, but only logs a miss unless it is given `-heavy`. It needs a twin that always fails.
