# After a failover, a follower's feeds grew with every publish

## How it showed

The leader was killed while training went on. From then on the third member's feeds took 64 more bytes for each publish, partition and region, with nothing left to send.

## The cause

The last rows that a leader sends before it dies are in no note, so the third member kept their entries until each row was written again. And `frontier.Floors` freed
a floor only at the top of its heap. Under one entry that stayed, every later floor was kept with a count of zero.

## The fix

`Floors` frees all its empty floors once they are more than half of it. That also covers a leader with one row that waits for long.
And once in each target, a follower drops the entries below the frontier that its leader noted a target earlier.

## Tests

`TestAFollowersFeedDoesNotGrowWithEveryPublishAfterAFailover`, which now also requires that no entry is left, `TestNoOriginNodesFeedsGrowWithEveryPublishAfterAFailover` and `TestFloorsAboveARowThatWaitsAreFreed`.
In the first, the follower's feeds took 1,896,448 bytes after 24,000 publishes. They now take none.

## What it cost

After a lost note, one walk of the follower's backlog, in bounded steps.

## What was not kept

Going by the newest note's frontier. A follower's floor for a row can be a little below its leader's, so by our reading that would walk the backlog at most notes, and drop rows that are still to be sent.

**Found by** the review that made the list of known bugs.
