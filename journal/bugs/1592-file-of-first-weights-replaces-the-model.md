# 1592: A file of untrained weights replaced the live model

**Fixed in part.** Lost data. A model that tested restarts of trainers found it. The first case below was new with [proofs of descent](../proof-of-descent.md), and `4783cbfe` has the second too.

**Symptom.** A first job published a new model, closed its mirror and saved `init.pt`. Or it saved `init.pt`, trained, saved again and then published. A second job trained on. A third fell back on `init.pt`, and hosts served untrained rows.

**Cause.** A mirror that closed with no change took its model for trained, and let its checkpoints name the run. And all the saves of a module with no mirror shared one name, so the last brought the first into the run. A second mirror on the same module did both as well.

**Fix.** A mirror whose weights have no proof records that the run began with them, and no name speaks for those very weights. They may still be trained before `attach`. Their checkpoint gets a name that is recorded with that mark, so the origin forgets both together.
A save with no mirror also gets a name for its own weights, from PyTorch's count of writes. Only that one joins the run, unless the module descended from the run all along. A write through `.data` is not counted, so a save from before such writes still joins with the last. A digest at each save would tell them apart, but every process that imports the adapter would pay for it.
The price: a job that loads the run's first checkpoint, attaches, trains and dies before it saves needs `other_run="replace"` once, as after an import.

**Test.** `test_first_weights_that_were_published_unchanged_are_refused_once_the_run_has_gone_on` and `test_a_save_from_before_training_joins_no_run_with_the_later_ones`. Without the fix, `attach` raised nothing. `test_a_save_from_before_uncounted_training_joins_no_run` shows what is left, and is expected to fail.
