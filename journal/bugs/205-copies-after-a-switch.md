# After a switch to other shapes, a Ranker's copies and pickles raise

**Fixed.** Found by a model that tested the adapters. 20 of 20 calls raised.

**Cause.** A copy forgot the release to fall back on.

**Fix.** It keeps the last one that its model has served.

**Test.** `test_a_ranker_and_its_copies_stay_if_the_release_is_of_another_model`.

**Cost.** None.
