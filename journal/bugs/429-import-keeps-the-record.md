# Going back by import kept a later trainer's record

**Fixed.** Found by a model that tested the fixes to the adapters and imports. The right Ranker was refused, and the wrong one accepted.

**Cause.** The import wrote no tag that the row still had, and only a new last tag voided the record.

**Fix.** An import removes the record's mark.

**Test.** `test_a_ranker_takes_no_tower_from_a_trainer_that_has_changed_its_options`.

**Cost.** One more small publish.
