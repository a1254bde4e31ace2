# A mirror publishes perturbed weights

**Fixed in part.** Found by a model that tested the limits which the manual admitted. A trainer added noise before each forward pass, and hosts served it.

**Cause.** The first forward pass is taken to show the last update's weights.

**Fix.** The mirror samples the weights after a step, and again at the pass. If they differ, its thread holds the copy back. If by the next step they have moved at least a quarter of the way back toward the first sample, the mirror raises and asks for blocks. Counts of edits would miss `.data`.

Putting the copy itself off until the next step was built first. It never published noise, but starved wrappers that edit before and after their inner step, and any trainer that edits, begins a pass and waits: 17 tests failed.

**What remains.** Noise that stays on through the step is at every point that the mirror can see, just as noise that is meant to stay. The hold ends after 10 s, or when a large table needs its room, so such a trainer can publish noise once before it raises. Noise on a few weights outside the sample is missed.

**Test.** `test_perturbed_weights_are_not_published`; the expected failure `test_noise_that_stays_on_through_a_step_is_not_published`.

**Cost.** Two samples for each update that is in no block, and on a GPU a wait for the device. So `test_a_step_does_not_wait_for_the_gpu` became `test_a_step_in_a_block_does_not_wait_for_the_gpu`. None of this was run on a GPU. A trainer that edits after one step, and the other way before the next, needs blocks too.

A reviewer points out that requiring blocks would fix this bug and 210, at the cost of every trainer that has none.
