# A relay saved a term that had flipped since its last tick

**How it showed.** In a unit test, a bit flipped in a copy's terms just before its image or its log was written. After a restart the copy had that term, under a good checksum, and so was on a log that never was.

**Found by** the author of [the checks on terms](flipped-term-in-a-leader.md), which left this out.

**Cause.** Terms were mended on each tick, and saved as they stood. And a copy that had just been loaded had no spares until its first tick.

**Fix.** An image takes its terms from the spares, and the log mends them first. Loading makes the spares at once ([`replica/image.go`](../../internal/feeding/replica/image.go)).

**Test.** `TestATermThatFlipsBetweenTwoTicksReachesNoFile`. No flip was aimed at a running relay.

**Cost.** Two passes over a copy's terms for each batch of its log. No format has changed.

**Tried against the fix,** by a tester who did not write it: one run of the audit's `flipped-versions`, with 345 flips that were not aimed at terms, and upgrades from two earlier releases' folders. All held.
