# 1592: A file of untrained weights replaced the live model

**Fixed.** Lost data. A model that tested restarts of trainers found it. The first case below was new with [proofs of descent](../proof-of-descent.md), and `4783cbfe` has the second too.

**Symptom.** A first job published a new model, closed its mirror and saved `init.pt`. Or it saved `init.pt`, trained, saved again and then published. A second job trained on. A third fell back on `init.pt`, and hosts served untrained rows.

**Cause.** A mirror that closed with no change took its model for trained, and let its checkpoints name the run. And all the saves of a module with no mirror shared one name, so the last brought the first into the run. A second mirror on the same module did both as well.

**Fix.** A mirror whose weights have no proof records that the run began with them, and no name speaks for those very weights. They may still be trained before `attach`. Their checkpoint gets a name that is recorded with that mark, so the origin forgets both together.
A save with no mirror also gets a name for its own weights, from PyTorch's count of writes. Only that one joins the run, unless the module descended from the run all along. 
A write through `.data` is not counted, so at first a save from before such writes still joined with the last. Now the name that joins is bound to the digests of the weights at `attach`, and a load binds a fork's name to the digests of what it was given.
A digest at each save would do the same, but a `state_dict` reads no weight, and a load reads them all anyway. So only a load of a fork's checkpoint pays, with one more pass on the host. That includes a target network that loads its twin at each step, and was not measured on a GPU.
A sharded weight has no digest, so the count stays beside it. A name that `bbf1eae2` has recorded still counts, so its checkpoints are accepted as before.
The price: a job that loads the run's first checkpoint, attaches, trains and dies before it saves needs `other_run="replace"` once, as after an import.

**Test.** `test_first_weights_that_were_published_unchanged_are_refused_once_the_run_has_gone_on` and `test_a_save_from_before_training_joins_no_run_with_the_later_ones`. Without the fix, `attach` raised nothing. `test_a_save_from_before_uncounted_training_joins_no_run` was expected to fail until the digests came, and was seen to fail without them.
