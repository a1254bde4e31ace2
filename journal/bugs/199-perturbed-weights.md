# A mirror publishes perturbed weights

**Open.** Found by a model that tested the limits which the manual admitted. A trainer added noise before each forward pass, and hosts served it.

**Cause.** The first forward pass is taken to show the last update's weights.

**Fix.** None was tried. Counts of edits cannot tell noise from a clamp after the step, and miss `.data`. Comparing the copy with the weights as the next step begins would tell, if publishing waited for that.

**Test.** The expected failure `test_perturbed_weights_are_not_published`.
