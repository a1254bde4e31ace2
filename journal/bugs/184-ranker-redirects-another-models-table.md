# A Ranker points another model's stand-in at its own table

**Fixed.** Found by a model that tested the adapters. A model of `ads` that also read the main model's `items` was off by 14.

**Cause.** A move took every stand-in.

**Fix.** Those of other models keep their release, on whose rows the tower was trained. Following that model's live release would mix training runs.

**Test.** `test_another_models_stand_in_stays_in_that_model`.

**Cost.** A program that relied on the redirection would now read the other model in silence, so it is refused.
