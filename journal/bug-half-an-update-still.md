# A tower can still be published between its two optimizers

**Open.** `test_a_mark_between_two_optimizers_publishes_no_half_update`, `test_sys_exit_after_clipping_between_two_optimizers_publishes_no_half_update`
and `test_a_tower_is_not_published_between_two_optimizers_with_the_same_parameters` show it.

**Found by.** A tester of the fixes for [an optimizer that sits an update out](bug-edit-after-a-skipped-step.md) and [ever new optimizers](bug-tower-waits-for-a-flush.md). The first two cases below are new with the former. The third is older than both.

**How it shows.** The published tower has one optimizer's step and not the other's.

- The trainer calls `mark` between the two steps, and a round passes before the second.
- It clips every parameter between them, and leaves by `sys.exit` there. Hosts keep that tower for good.
- Both optimizers are of one type and have the same parameters, and a round passes between their steps.

**Cause.** The first two look like a finished edit after an update that the second optimizer sat out. In the third, each parameter has had a step after the first optimizer's, so the update counts as over.

**Until then.** Put each update inside `with mirror.step():`.
