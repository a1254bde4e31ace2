# After flipped bits a node or region stayed mute

**Open.**

**Found by** a model that read the journal for known faults.

**How it showed.** In 5 of 68 rounds of `TestRandomFlipsGiveNoWrongAnswer`. [More](../random-flips.md).

**Cause.** Not traced. A flip can land in any state of a process, and no node watches for its own silence.

**What was tried, and what is left.** It was not played again.

**Test.** It has no expected failure.
