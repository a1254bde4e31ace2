# Noise through every other step is published

**Fixed.** Found by a model that tested the fix of [560](560-normalising-trainer-is-refused.md), with a script on the real programs. That fix had undone a part of 199's. Hosts served the noisy tower on 12 of 12 seeds.

- **Cause.** To spare trainers that normalise, the second edit had to put new noise on. Before a clean step it only takes the old noise off.
- **Fix.** That demand is gone. A first edit is passed over if neighbouring weights grew or shrank together, as in a rescaling. The finder proposed this.
- **Test.** `test_noise_that_comes_off_before_a_clean_step_is_seen`.
- **Cost.** One more pass over a table's sample, at its first edit.
- **What remained.** Noise within four roundings, such as 1% in `bfloat16`, was still published. [An undeclared edit now raises](../undeclared-edits.md), however small: `test_the_least_noise_on_one_weight_is_not_published`.
