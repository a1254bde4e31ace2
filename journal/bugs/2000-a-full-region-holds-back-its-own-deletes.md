# A full region held back the expiry or rollback that would have freed it

**Fixed.** This covers bugs 2000 and 2001. No answer was wrong.

**Found by** a model that ran two relays under real limits of 150 MB, and offered them 80,000 rows of 1 kB. The relays stopped taking rows, as they should.

| bug | how it showed | after the fix |
|---|---|---|
| 2000 | 79,800 rows fell due under a `ttl`. None was deleted, in any region, for three bounds and more. | They were gone, and every node was ready, 3 s after they were due. |
| 2001 | A rollback stayed at 56 of 80,000 rows, on an idle link, with its writers stopped. | It took 2 s. |

**Cause.** A circle. The pacer grants nothing while a region is older than its limit, and takes the rate of an old region's link to be what is in use.
A full region's frontier does not move, and its link is idle, until it gets those very deletes. Unlike a region that is cut off, it was never left out.

**Fix.** The pacer's view treats a partition that all its relays have stopped like one that is cut off. Its age says nothing of the link's rate, and once it is past the bound it paces nothing. The region's other partitions still do.
We did not exempt loads that only delete, as first proposed. A rollback also writes, and unpaced deletes could push a shard that still serves past the bound.

**What it costs.** Rows that fall due when the region is between the pacer's limit and the bound, 11 and 15 minutes by default, wait for the bound. The region then refuses until their deletes have crossed.
An import no longer waits for a full region that already refuses.

**Test.** `TestARegionThatIsFullDoesNotHoldBackTheDeletesThatWouldFreeIt`, which failed without the fix. Both of the tester's scripts pass.
