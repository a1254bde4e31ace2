# The work stayed with a stand-in that could not do it all

**Fixed** for verdicts about a relay's intake. No answer was wrong.

**Found by** a model that read the judge for moves that make things worse. It was shown on the judge alone, and not with real processes.

**How it showed.** Each of two relays could do its own work, and neither the work of both. One had a fault that passed. Its sibling then fell behind on every partition, for at least the whole back-off.
If the first relay was slow with real rows only, the sibling was found sick in its turn, and all the work went to the relay that had failed with half.

**Cause and fix.** No rule ever shared the work out again before the back-off ended. [The verdict is now withdrawn](../a-move-is-an-experiment.md).

**Tests.** `TestWorkMovesBackIfTheSiblingCannotDoItAll` and `TestAMoveThatNeverHelpsIsTriedLessAndLess` failed before the fix. `TestWorkDoesNotMoveBackToARelayThatStillFails` guards the other side, and passed before it too.
