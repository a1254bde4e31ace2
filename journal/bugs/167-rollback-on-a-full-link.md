# A rollback on a full link takes the region past the bound

**Fixed.**

**Found by** a model that tested releases and rollbacks.

**How it showed.** 280 of 388 lookups failed in the 80 s after a rollback.

**Causes.** A row that was waiting for the link was restored unpaced. But it waited as a small step from a bad value, and now crossed as a large one.
With that mended, 11 to 22 lookups still failed. The pacer went on granting while the backlog was short, as if new bytes queued behind old ones.
But a restored row that was waiting keeps its age. A trace showed the region's age rise from 12 s to 29 over a steady backlog, and fall to 0 only when that was empty.

**Fix.** A row goes unpaced only if no region has been sent any of the values that are undone.
Until a connected region has all that the writers left, a rollback may have in flight only what crosses before that region's oldest row reaches the bound.
In the tester's script the age then reached 21 s of 30, and none of 388 lookups failed.

**Tests.** `TestRowsThatWaitAsSmallStepsFromBadValuesTakeRoom` and `TestARollbackAddsNoMoreToARegionsOldestRowsThanItsBoundLeaves`.

**Cost.** On a full link, a rollback of over about 4 minutes of the link waits for the old backlog, and bad steps cross meanwhile. The lab's rollbacks were not timed again.
