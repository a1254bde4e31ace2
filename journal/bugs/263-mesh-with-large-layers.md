# A mesh with large layers refuses after faults until the writes stop

**Open.**

**Found by** a model that read the journal for known faults.

**How it showed.** The audit's `large-layers --seed 6602030`, at times.

**Cause.** Probably that a layer starts over when its import moves to the sibling, and routes changed 19 to 28 times. [More](83-large-layers.md).

**What was tried, and what is left.** That one cause was made to repeat in the simulation. The seed was not played again.

**Test.** `TestALargeLayerMeetsTheBoundThoughItsImportMovesToTheSibling` is expected to fail.
