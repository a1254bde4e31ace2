# 1180: `attach` accepted another run's checkpoint, if the live run was trained by hand or had been copied

**Fixed.** A wrong answer, which the fix of [1031](1031-run-first-published-without-a-name.md) brought in. It was never released.

**Symptom.** In each of these programs, another run's weights replaced the live model with no error. `4cdef8e7` refused them.

- The live run began from another run's untrained checkpoint, or from a copy of its model. It was trained with no optimizer and no step block, before its mirror or under it. Then a trainer restarted from a checkpoint of that other run.
- A `deepcopy` of the live model was reset to the first seed and trained for two steps, as in a search for hyperparameters. Then a trainer restarted from that copy's checkpoint.

**Cause.** The fix took weights for unchanged if it had heard no step, and gave a copy the id of its original for good. That no step was heard proves nothing.

**Fix.** All of that fix is removed: promises, sources, and the wrappers of `__getstate__` and `__setstate__`. It is in commits `b29a8610`, `ec2207a1` and `c9495b16`. Its false refusals are back, with their expected failures.

| option, reasoned about | why not |
|---|---|
| Count the writes to the weights | A moving average is written by hand too, and writes through NumPy are not counted. |
| Send a hash of the weights with the promise, and record a source only if it still fits | It would be proof, and would serve a step that only publishes. But each `state_dict` of an unnamed model would hash all its tables. It does nothing for averages or copies. |

**Tests.** All four cases of `test_a_run_that_was_trained_by_hand_is_not_the_one_that_gave_it_its_first_weights` failed first, and so did `test_a_run_that_began_as_a_copy_of_the_live_model_and_was_reset_is_another`.
