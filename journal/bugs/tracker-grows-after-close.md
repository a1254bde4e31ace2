# TorchRec's tracker kept every lookup once its mirror was closed

**Found by.** A tester of the Python client named it as a lead.

**How it showed.** A model that trained on after `close`, or after `attach` had refused it, kept the ids of every batch, until its memory ran out.

**Cause.** A tracker cannot be taken off a model, and keeps each lookup until all its consumers have read it. Only an open mirror reads for the consumer `freshet`.

**Fix.** While a tracker has no open mirror, `freshet` is not among its consumers. If it has no other, it gets a store that keeps nothing. The next `attach` undoes that.
A new mirror needs no earlier lookups, since it begins from the weights themselves.

**Test.** `test_the_tracker_keeps_no_lookups_for_a_mirror_that_is_closed`.

**Cost.** The adapter depends on one more of TorchRec's classes. The tracker still gathers each batch's ids before it drops them.
