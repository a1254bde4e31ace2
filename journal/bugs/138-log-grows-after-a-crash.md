# After a crash, the log grew to 3.5 times the checkpoints

**Fixed.** Found by a model that tested the origin.

**Cause.** The first round of checkpoints ran while the log was still being replayed, and so could cut little of it.

**Fix.** No round begins until each member has applied what its log had committed at the start. The finder's script then saw 2.2 times, against 2.3 with no restart.

**Test.** `TestNoRoundBeginsWhileTheLogIsReplayed`.
