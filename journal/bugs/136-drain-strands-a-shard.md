# `drain` stranded a shard whose relays did not know the new nodes

**Fixed.** Found by a model that tested the origin. All of that shard's lookups failed.

**Cause.** A move waited for the incoming node to reach as many regions as the leader, so one relay stood for its region.

**Fix.** It must also have as many relays connected. Who leads still goes by regions, so that a relay's restart moves no leader.

**Test.** `TestNoSeatMovesToANodeThatSomeRelaysHaveNotCalled`. `replace` does not wait for relays, since its group is short of a voter.
