# Two optimizers that train copies of the weights let half an update out

**How it showed.** Two listed optimizers each kept a master copy of a part of a tower, and wrote it back in `step`. A pause or `sys.exit` between them published the first one's half.

**Found by.** A tester of the clients.

**Cause.** An update waited only for optimizers that had the tower's own parameters.

**Fix.** If a tower has parameters that get gradients from a backward pass, and that no optimizer has, an update also waits for each listed optimizer with a tensor that is in none of the mirror's modules.

**Test.** `test_optimizers_that_train_copies_publish_no_half_update`.

**What went wrong at first.** Any trainable parameter counted. A tester of the fix showed that one skipped step then froze a moving average of a tower for good, since no gradient ever ended its update: `test_a_skipped_step_freezes_no_moving_average`.
So copies that are trained by `autograd.grad` alone still need `with mirror.step():`, like any update by hand.

**Cost.** Such an optimizer may in truth train some other module. If it sits an update out, that tower waits for the next update or a flush.

**Judged no bug.** The tester also put only the first of two steps inside `with mirror.step():`. The end of a block is the trainer's word that the update is over, and the README now says so.
