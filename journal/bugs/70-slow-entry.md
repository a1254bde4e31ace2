# One region's slow link made every region refuse

**How it showed.** With an egress budget, the link to Europe carried a tenth of its budget. Thirteen minutes later no host of any region was ready, though a cut of that link cost the others nothing.
In a mesh of two regions it happened without an egress budget too.

**Found by.** The review that made the list of known bugs, in the lab's `egress-slow-link` and `mesh-of-two-slow-link`.

**Cause.** A partition left a slow link only for a source that was clearly fresher. When the slow link is the one by which it enters the mesh, every region is as stale as the first.
Under an egress budget the origin was never an alternative. Without one, partitions moved singly, over a whole target.

**Fix.** [The entry moves](../../internal/feeding/route/entry.go), as in a cut. A region whose source takes the partition from the origin over a congested link goes to the origin itself, if its own link is sound and it is the first stand-in.
The others, and the old entry, then follow it. All such partitions move at once. The plan is tried again after three targets.

**Tests.** `TestASlowLinkFromTheOriginLosesItsEntryToOneStandIn`, and the two scenarios, which each passed in one full run.
The stalest row was about 730 s old in `egress-slow-link`, and 740 s in `mesh-of-two-slow-link`, against a bound of 900.

**Cost.** The new entry's sender has no bases, so rows cross whole for a while: in `egress-slow-link` the other regions' mean staleness rose by about two minutes. A second copy leaves the origin until the old entry has followed, over a link that carries little.
