# A node passed `/readyz` while a clock's jump made it refuse

**Fixed.** Found by the audit's `clocks` with seed 96333. No answer was wrong.

| code | runs that broke `readyz` | breaches |
|---|---|---|
| ef9f990e, before [the lasting doubt](../proofs-by-the-callers-clock.md) | 2 of 3. The two that broke it shared two cores | 4, 2 |
| 7e97faa2, which doubted callers that send no clock | 1 of 1 | 9 |
| after that was removed | 3 of 3 | 4, 2, 2 |
| with the fix | 0 of 3 | |

**Cause.** A lookup gives up on a jump once that is 3 s old, and readiness counted it only at the next tick, up to 20 ms later. A waiting lookup ends at just that moment, so the audit's probe often fell into the gap.
In the run that was examined, the host's clock was stepped at 44.30 s, and both breaches were at 47.30 s.
Reading showed two longer gaps, of up to 3 s. A lookup gives up on a new jump at once if a smaller one is overdue, or if the node is cut off and some of its partitions are fresh. Readiness waited in both cases.

**Fix.** Readiness counts every jump of the node's that a lookup may give up on. `freeze.Detector.GiveUp` makes that decision, and brings readiness up to date before the refusal is sent. A caller's jump still never counts there.

**Cost.** A node that is cut off fails `/readyz` at once after such a step, and not 3 s later. A lookup that is refused for a jump takes the detector's lock once. One that is answered does not.

**Test.** `TestReadinessCountsEveryJumpOfTheNodesThatALookupGivesUpOn`. All three of its cases fail by the old rule. The audit is unchanged.
