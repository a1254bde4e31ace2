# A lookup with a layer never left a stalled host

**Fixed.** Found by a model that tested the clients: 32 of 60 Python lookups failed beside a healthy copy.

**Cause.** Both clients waited 100 hedges for a layer, whatever time was left.

**Fix.** A heavy call waits for at most a third of the time left. In Go that also ends an overflow with a huge hedge.

**Cost.** A large layer under a short deadline may be fetched twice.

**Test.** `test_a_lookup_of_a_layer_leaves_a_stalled_host_in_time` and `TestAHeavyLookupLeavesTimeForAnotherCopy`.
