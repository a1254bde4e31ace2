# With Inductor's freezing, a Ranker fails from its ninth tower on

**Fixed.** Found by a model that tested the adapters. 8 of 12 towers were served.

**Cause.** A frozen graph holds its weights, so each refresh compiled again.

**Fix.** `Ranker.compile` refuses freezing.

**Test.** `test_freezing_is_refused`.

**Cost.** None.
