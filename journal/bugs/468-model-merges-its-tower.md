# A tower that its model had merged was merged again

**Fixed.** Found by a model that tested the fix of 427, which caused it. After a `close` in eval mode, scores were far off.

**Cause.** The mirror undid only the merges of modules inside the tower.

**Fix.** The mirror publishes weights as they are. If that is in eval mode it adds a second tag, and rankers load them in that mode. A mark in the record would not do, since a host may have the next weights' record. There is one mode for a whole tower.

**Test.** `test_a_tower_is_loaded_in_the_mode_in_which_it_was_copied`.
