# A host that is frozen with its clock serves rows that are past the bound

**Open.** No fix is possible for the moment at which it wakes. [The argument](../half-checksums-and-frozen-clocks.md#a-machine-that-is-frozen-with-its-clock) also has the two partial remedies that were weighed.

**How it shows.** A hypervisor stops a virtual machine together with its boot clock, for longer than the bound. The host wakes with proofs of freshness that look young, and answers from them.
A stopped process and a suspended machine are not affected, since their boot clock runs on.

**Test.** `TestAHostThatWasFrozenWithItsClockServesNothingPastTheBound` is marked as expected to fail.

**Found by** the review that made the list of known bugs, as a lead without a test.
