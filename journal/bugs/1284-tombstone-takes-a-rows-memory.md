# 1284: A tombstone takes a whole row's memory

**Open.** Found by a model that tested real processes. No fix has been tried.

**How it showed.** With a capacity of 20 MB, deletes of about 400,000 ids that never had rows grew each origin node by over 200 MB. In other runs a returning host had no room for a model that fits, and the remedy for full memory filled a node again.

**Cause.** A tombstone has a slot of its table's full width for two bounds. The capacity counts only live rows, and a full group takes every delete.

**A likely fix.** Keep tombstones apart from the rows, with only a key and a version.

**Test.** `TestDeletesOfAbsentIDsTakeNoRowsMemoryInAFullGroup` is expected to fail: 20,000 such deletes take 21 MB. It would also pass if a full group refused them, which would not help the host. No test shows the two cases of hosts, or that deletes do not reach a host which has stopped for memory.
