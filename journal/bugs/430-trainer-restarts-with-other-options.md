# A running Ranker followed a trainer that had changed its options

**Fixed.** Found by a model that tested the fixes to the adapters and imports. It scored wrongly, while a new one was refused.

**Cause.** Options were compared only before a move.

**Fix.** They are compared with each tower.

**Test.** `test_a_ranker_takes_no_tower_from_a_trainer_that_has_changed_its_options`.

**Cost.** Such a Ranker's calls raise after 10 s.
