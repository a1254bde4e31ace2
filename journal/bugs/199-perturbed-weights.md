# A mirror publishes perturbed weights

**Fixed.** Found by a model that tested the limits which the manual admitted. A trainer added noise before each forward pass, and hosts served it.

**Cause.** The first forward pass is taken to show the last update's weights.

**Fix.** [An undeclared edit now raises](../undeclared-edits.md), and `test_the_same_noise_through_each_step_is_not_published` passes. The rest of this page is about the samples that the rule has replaced.

**First fix.** The mirror samples the weights after a step, and again at the pass. If they differ, its thread holds the copy back. If by the next step they have moved at least a quarter of the way back toward the first sample, the mirror raises and asks for blocks. Counts of edits would miss `.data`.

Noise that stays on through the step comes off in the same gap in which the next goes on. So the mirror also raises if a table's second edit holds the opposite of its first, within a third. Noise that is meant to stay, a clamp and a normalisation do not.
Only the first two edits are compared, so that no sound trainer is stopped by chance after hours. If the noise begins after the first update, it can be published once before the error.

Putting the copy itself off until the next step was built first. It never published noise, but starved wrappers that edit before and after their inner step, and any trainer that edits, begins a pass and waits: 17 tests failed.

Refusing every edit that the sample shows outside a block was tried too. 14 of the first 48 cases of `test_wrappers.py` and `test_trainers_weights.py` then failed: it stops sound trainers that the manual allows, such as those with a wrapper or a clamp. Requiring blocks of all would be a whole fix, and would stop every trainer that follows the manual's first example. So a fix exists, and we chose against it.

**What remained.** The same noise through every step looks, at every point that the mirror can see, like one edit that is meant to stay. Noise through the step is missed too if it is added in a closure, or begins after other edits. The hold ends after 10 s, or when a large table needs its room, so such a trainer can publish noise once before it raises. Noise on a few weights outside the sample is missed.

**Test.** `test_perturbed_weights_are_not_published`, `test_noise_that_stays_on_through_a_step_is_not_published`, `test_noise_through_the_step_that_begins_later_raises`; and `test_the_same_noise_through_each_step_is_not_published`.

**Cost.** Two samples for each update that is in no block, and on a GPU a wait for the device. So `test_a_step_does_not_wait_for_the_gpu` became `test_a_step_in_a_block_does_not_wait_for_the_gpu`. None of this was run on a GPU. A trainer that edits after one step, and the other way before the next, needs blocks too.

A reviewer points out that requiring blocks would fix this bug and 210, at the cost of every trainer that has none.
