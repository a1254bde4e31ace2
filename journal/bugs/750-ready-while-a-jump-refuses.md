# A node passes `/readyz` while a clock's jump makes it refuse

**Open.** Found by the audit's `clocks` with seed 96333. No answer was wrong.

| code | runs that broke `readyz` | breaches |
|---|---|---|
| ef9f990e, before [the lasting doubt](../proofs-by-the-callers-clock.md) | 2 of 3. The two that broke it shared two cores | 4, 2 |
| 7e97faa2, which doubted callers that send no clock | 1 of 1 | 9 |
| after that was removed | 2 of 2 | 4, 2 |

**Cause.** Not established. The refusals that were logged beside the breaches name a jump, and the sweeps send no clock, so the lasting doubt no longer applies to them.
Readiness counts a jump only once it is 3 s old, and only at a tick, while a lookup can give up on it sooner. That is a guess.

**Tests.** None but the audit, which shows it in some runs.
