# A rollback runs unpaced to a region whose relays are refilling

**Fixed.**

**Found by** a model that tested the pacer.

**How it showed.** A region's relays restarted on empty disks, and its host served on. A rollback then made that host refuse.

**Cause.** A rollback does not wait for a region that is past the bound, if another is serving. It judged that by the relays' stalest partition, and a relay that is refilling looks that old.

**Fix.** A region is left out only if none of its hosts is ready. In the same run the host then refused nothing.

**Test.** `TestARollbackSparesARegionThatSeemsPastTheBoundWhileItsHostsServe`.

**Cost.** A large rollback waits for such a region to catch up, so the others serve the bad rows for that much longer.
