# A train method that needs its mode raised TypeError

**Fixed.** Found by a model that tested the fix of 442, which caused it. A Ranker could not be made.

**Cause.** It was called with no argument.

**Fix.** It gets one if it takes one.

**Test.** `test_a_tower_is_loaded_in_the_mode_in_which_it_was_copied`.
