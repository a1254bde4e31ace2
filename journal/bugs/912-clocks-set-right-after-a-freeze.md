# A host served past the bound after a freeze, though NTP had set the clocks right

**Fixed,** where the clocks of both sites have been stepped. A review had [found this to be a choice](../a-check-of-the-last-arguments.md), and no impossibility.

**How it showed.** The origin, the relays, a host and its callers are all frozen for longer than the bound, while the region is behind. NTP then steps the nodes' clocks, and not the callers'.
The step counted against the host's proofs only until the origin's next mark, which knew nothing of the freeze. The host then served its old rows.

**The rule.** The time that both a node's wall clock and the origin's have gained since a proof was made [counts as that proof's age](../../internal/feeding/freeze/shared_step.go), for every caller.
After 3 s it counts in readiness too, which the [first form of this rule](../proofs-by-the-callers-clock.md#what-we-got-wrong) left out. It ends when the node's frontiers have passed the step. The origin's clock is the median of its nodes'.

| clocks stepped forward, with no freeze | what it costs |
|---|---|
| Any of a region's, or any of the origin's, or all of either | As before: lookups wait for one mark. |
| A node's and most of the origin's, in a region that keeps up | The same. |
| Those, by enough to pass the bound, in a region that is behind | **The node refuses until its frontiers have passed the step,** about 5 minutes on a full link. This is new. |

**Why the last row cannot be had too.** Take a run in which a region is 5 minutes behind and every node's wall clock is wrongly stepped by an hour. Take a second, in which every machine stops for an hour, and NTP then corrects the nodes.
Every boot clock, wall clock and message reads the same in both, the callers' included. So a host does the same in both, and either refuses in the first or is an hour stale in the second. The first is a fault at two sites at once, so we refuse.

**What is left, and why.** Until NTP has stepped both, the host serves on. With neither stepped, it hears what it hears in any healthy run. With only its own, it hears what it would if just that clock were wrongly stepped on a full link.
With only the origin's, it hears what every host of every region would if one site's NTP server were wrong. The promises hold through wrong clocks, and the lab's `tangle` demands that a host with a stepped clock stays ready on a full link.
The first of the three is an impossibility. The other two are the price of that demand: to refuse there, one clock would have to be able to stop a host, or one site's clocks the whole world, for 5 minutes.
This list left out the relays' clocks, which [now count too](1001-relays-clocks-set-right-first.md).
A node that has never heard the origin's clock, either itself or through its relays, has no such doubt.

**What we got wrong.** The first try left the node's own clock to its tick, and the simulation served a stale row in the 20 ms before it. Each call now reads the wall clock, as those without a clock of their own did already.
That is two more readings of a clock for each call, and was not measured.

**Tests.** `TestANodeWhoseClockIsSetRightAfterAFreezeServesAFrozenCallerNoOldRows` was an expected failure, and now passes in five forms. `TestAStepOfWallClocksWithNoFreezeCostsNoReadiness` has the first two rows, and `TestNoNewMarkVouchesForAProofFromBeforeTheHostsAndTheOriginsClocksWereStepped` the third, with a real host.
The audit's `clocks` held on seed 96333, with 91 steps. The lab's `tangle` passed at 12 MB. That is one run each.
