# A trainer that normalises its weights is refused as noisy

**Fixed.** Found by a model that tested the fix of 199, with a script on the real programs. That fix caused it.

- **Cause.** Two rescalings of a tensor can cancel out, and so can two roundings of a row that has unit length already.
- **Fix.** A change of a few roundings is no edit, and a rescaling is no noise. We first required that the second edit put new noise on, which caused [572](572-noise-through-every-other-step.md).
- **Test.** `test_normalisations_that_cancel_out_are_no_noise`.
- **Cost.** Noise through the step is missed if it is that small, which in `bfloat16` is 3% of a weight, or if it scales neighbouring weights alike.
