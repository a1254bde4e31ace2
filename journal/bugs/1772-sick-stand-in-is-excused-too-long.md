# A sick stand-in was excused for twice as long as its sibling had been sick

**Fixed.** No answer was wrong. It came with [moving work back](../a-move-is-an-experiment.md), and `bbf1eae2` does not have it.

**Found by** a model that read that change. It was shown on the judge alone.

**How it showed.** A stand-in took a tenth of its rows from the move on, through a fault of its own. Its sibling was mended after 90 s, and the verdict was withdrawn. A minute later the stand-in still had its own share of the work, and no verdict.

**Cause.** After a move back, neither relay is blamed for twice as long as last time. The first such hold was counted from the verdict, so it grew with the time that the repair took. At the default target it could reach 40 minutes.

**Fix.** The first hold is at most two probes long. Later ones double as before.

**Test.** `TestASickStandInIsNotExcusedForAsLongAsItsSiblingWasSick` failed before the fix, and passes on `bbf1eae2`.
