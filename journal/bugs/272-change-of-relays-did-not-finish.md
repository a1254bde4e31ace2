# `change-relays` once did not finish its change

**Fixed.** A cause with this symptom was found and mended. That it was the cause of the lab's one failure cannot be shown.

**Found by** a model that reviewed changes to the tests.

**How it showed.** Once, on busy cores: `lab change-relays --size 32MB --regions 2`. Played again on cores that were 89% busy, it passed.
In the simulation, with half as much room again as the blocks take on each connection, the new relays stayed 7 to 20 s behind for good, and the change never left its stage of copying.

**Cause.** The fix for [three relays](253-three-relays-flood-each-other.md) let a relay do with the importer alone only once it had caught up. Until then it took from every sibling.
Each replaced the other's bases, so all sent raw rows, and it could not catch up.

**Fix.** A relay that is behind keeps to the importer while that one's rows keep coming, as a host does.

**Test.** `TestAChangeOfRelaysFinishesWithLittleRoomInTheRegion`.

**Cost.** A relay that joins is filled over one connection for each partition.
