# The repeat of a publish that had landed was refused as invalid

**Fixed.** Found by a model that tested the clients. The table was retired, or the release switched, between the publish and its repeat.

**Cause.** Those checks came before any look at the writer's receipts.

**Fix.** The leader asks the log before it refuses, as it does for a guard. A node that passes a publish on leaves those checks to the leaders.

**Test.** `TestARepeatGetsItsVersionThoughTheTableHasBeenRetired`.

**Cost.** Each such refusal takes a small entry of the log.
