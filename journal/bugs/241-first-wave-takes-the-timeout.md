# Python's partial answer lacked the rows of healthy hosts

**Fixed.** Found by a model that tested the clients: with one shard stalled, a lookup that also named that shard's layer returned none of the other's 496 rows.

**Cause.** A lookup went in waves: each layer, and then each 65,536 rows. The first wave that stalled used up the timeout.

**Fix.** Each set of holders goes through its waves by itself. The hedge's timer and the heft belong to each request.

**Cost.** A very large lookup has one full call in flight to each shard, where it had one call's rows in all.

**Test.** `test_a_stalled_shard_costs_a_lookup_only_its_own_rows`, which now has 150,000 rows beside the layer.
