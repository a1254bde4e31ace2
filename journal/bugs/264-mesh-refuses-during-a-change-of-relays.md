# A mesh refuses while a region changes its relays

**Open.**

**Found by** a model that read the journal for known faults.

**How it showed.** In every run of the simulation, with a quarter of the link to spare.

**Cause.** The new relay has no bases for its neighbour.

**What was tried, and what is left.** Nothing since [the earlier tries](full-mesh-changes-relays.md).

**Test.** `TestAFullLinkBetweenRegionsMeetsTheBoundWhileItsSenderIsReplaced` is expected to fail.
