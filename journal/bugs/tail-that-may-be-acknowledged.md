# A replaced trainer's unanswered publish comes back with a returning disk

**Closed: see the end.** Any fix breaks another promise, so none has been tried. This is what remains of [a fenced trainer's tail](fenced-tail-comes-back.md).

**How it shows.** A leader logs a publish and stops. One follower was cut off, and the other loses its disk. The first is overridden, and the trainer is restarted.
The leader's folder then returns, and the publish is merged into rows that nobody has written since. Nobody had acknowledged it, and `OpenWriter` promises that nothing of an earlier epoch is published once it has answered.

**Why nothing can help.** Take a second run, in which the follower had stored the entry before it lost its disk, so that the publish was acknowledged. The leader stops before it records a commit, so every disk that is left is the same in both.
A returning disk must bring back acknowledged rows, and trainers are restarted after every override. So it brings the publish back in both. To leave such rows in doubt would keep the fence, and withhold acknowledged rows until an operator guessed.

**What limits it.** The publish was sent before the override, and its trainer had no answer. It replaces no later write. An [import](merge-undoes-a-rollback.md), or [a fence before the override](fenced-tail-after-an-override.md), puts it in doubt.

**Test.** `TestAnUnacknowledgedPublishIsNotMergedAfterItsTrainerHasRestarted` is expected to fail. Its control is the second run, and passes.

**Found by** the author of the fix for a fenced trainer's tail.

**Outcome.** Nothing is merged unasked, and an import asks once any writer has been opened. [The design](../no-guess-between-histories.md).
