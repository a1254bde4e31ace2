# A trainer that centres a layer is refused as noisy

**Fixed.** Found by a model that tested the fix of [572](572-noise-through-every-other-step.md), with a script on the real programs: 6 of 25 seeds, and none with blocks. That fix probably caused it.

- **Cause.** Two uniform shifts can cancel out, and only rescalings are passed over.
- **Fix.** The guess is gone. [An undeclared edit now raises](../undeclared-edits.md) at the first update on every seed, and a declared one never does.
- **Test.** `test_declared_edits_that_cancel_out_are_no_noise`, in place of a unit test of the guess.
