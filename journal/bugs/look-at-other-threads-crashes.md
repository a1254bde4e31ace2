# A mirror could crash its trainer on Python 3.11

**How it showed.** One run of the Python tests died of a segmentation fault, as the mirror's thread looked whether any thread was in `load_state_dict`.

**Found by** that run.

**Cause.** Python makes a frame's object only when it is asked for, and 3.11 may collect garbage just then. If a finalizer lets the other thread run on, the frame is gone before its object is finished.

**Fix.** The collector is off for each such step. Turning it off, the step and turning it on are one call into C, so nothing else finds it off.

**Test.** `test_a_thread_that_ends_during_a_collection_crashes_no_look_at_its_stack`, which died the same way without the fix.

**Cost.** A few more calls for each frame, once for each load of rows. If another thread calls `gc.disable` at the very moment of a step, that may be undone.

**Tried against the fix.** Trainers that turn the collector off and on, freeze it, fork workers or run the profiler, with a round every 2 ms. None crashed, and the collector stayed as they had set it.
