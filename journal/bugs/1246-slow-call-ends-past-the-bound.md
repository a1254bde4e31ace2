# 1246: A slow call scored with a tower that had passed the bound

**Fixed.** A model that read the checkers suspected it, and one that tested the adapters showed it.

**How it showed.** Under a bound of 5 s, a call's lookup waited out a cut of 6 s. The call then scored with a tower that had been replaced 7 s before.

**Cause.** The `Ranker` checked the bound only as a call began.

**Fix.** [Each copy of the model has a lifetime](../a-copy-has-a-lifetime.md), which is checked once its call has returned.

**Test.** `test_a_call_that_ends_past_the_bound_raises` got scores before the fix.
