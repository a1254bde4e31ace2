# A relay that had called a new node once counted for ever

**Fixed.** Found by a model that tried to break the fix of [437](437-drain-passes-relays-that-are-away.md). The relays' file was put back after they had called, and a `drain` stranded their shard.

**Cause.** The first form of that fix remembered callers, so that a relay which was down need not hold up a move.

**Fix.** Only a present connection counts, and the memory is gone.

**Test.** `TestNoSeatMovesToANewNodeWhileARelayIsAway`.

**Cost.** Any relay that is down holds up a move.
