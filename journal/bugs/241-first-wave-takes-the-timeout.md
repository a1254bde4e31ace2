# Python's partial answer lacks the rows of healthy hosts

**Open.** Found by a model that tested the clients: with one shard stalled, a lookup that also named that shard's layer returned none of the other's 496 rows.

**Cause.** A lookup goes in waves: each layer, and then each 65,536 rows. The first wave that stalls uses up the timeout.

**To do.** Let each set of holders go through its waves by itself. The hedge's timer and the heft are kept for a whole wave, and must move to each request. No fix has been tried.

**Test.** `test_a_stalled_shard_costs_a_lookup_only_its_own_rows` is expected to fail.
