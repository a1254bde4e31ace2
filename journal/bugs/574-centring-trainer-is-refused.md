# A trainer that centres a layer is refused as noisy

**Open.** Found by a model that tested the fix of [572](572-noise-through-every-other-step.md), with a script on the real programs: 6 of 25 seeds, and none with blocks. That fix probably caused it.

- **Cause.** Two uniform shifts can cancel out, and only rescalings are passed over.
- **Fix.** None was tried, for lack of time. The finder proposes to pass over a first edit whose sign seldom flips between neighbours. We kept the fix of 572, which was a silent wrong answer.
- **Test.** `test_centrings_that_cancel_out_are_no_noise` is expected to fail.
