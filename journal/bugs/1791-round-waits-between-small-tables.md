# A round waits for a ping after every few small tables

**Fixed.** Found by a model that [tried to break the rounds](../tries-against-stamps-and-rounds.md). No row was wrong. The bug came with `5e8da7a8`.

**How it showed.** A quiet cluster had 1,000 tables of twelve rows of 512 weights. One table changed while a host was paused for longer than the log lasts. The host took 11 s to catch up, and 0.3 s at `bbf1eae2`.

**Cause.** A session gets another turn at once only if its last one sent something, or reported work. A turn that passed only small tables with no changed row did neither, so the round went on at the next ping, 16 tables at a time.

**Fix.** Passing a table counts as work. The same case then took 0.3 s.

**Test.** `TestARoundReportsItsWorkOnSmallTablesThatHaveNotChanged`, which fails without the fix.
