# A host that is frozen with its clock serves rows that are past the bound

**Fixed,** unless every clock stops together: a node [compares its clock with its senders' and its callers'](../frozen-clocks.md).

**How it shows.** A hypervisor stops a virtual machine together with its boot clock, for longer than the bound. The host wakes with proofs of freshness that look young, and answers from them.
A stopped process and a suspended machine are not affected, since their boot clock runs on.

**Test.** `TestAHostThatWasFrozenWithItsClockServesNothingPastTheBound`, `TestNodesThatWereFrozenWithTheirClocksServeNothingPastTheBound` and `TestAHostProvesItsFreshnessAgainWhenACallersClockJumps`.

**Found by** the review that made the list of known bugs, as a lead without a test.
