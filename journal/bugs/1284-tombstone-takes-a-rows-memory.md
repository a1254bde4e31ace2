# 1284: A tombstone takes a whole row's memory

Found by a model that tested real processes.

**How it showed.** With a capacity of 20 MB, deletes of about 400,000 ids that never had rows grew each origin node by over 200 MB. In other runs a returning host had no room for a model that fits, and the remedy for full memory filled a node again.

**Cause.** A tombstone had a slot of its table's full width for two bounds. And a node that had stopped for memory ended its sessions, so no delete reached it.

**Fix.** Tombstones have a narrow slab, and a full copy subscribes for deletes alone. [The design](../a-delete-frees-memory.md) has the options and the costs.

**Tests.** `TestDeletesOfAbsentIDsTakeNoRowsMemoryInAFullGroup` was an expected failure. `TestDeletesReachAFullCopyWhichThenGoesOnInTheirRoom` was seen to fail in all six cases without the new subscription, and in two without its comparison.
`TestATombstoneHoldsNoRoomForAValue` and the other tests of the narrow slab cannot be built without it. The testers' three scripts pass.
