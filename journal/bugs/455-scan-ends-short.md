# A scan ended short after its host restarted with a smaller shard

**Fixed.** It was a lead from a model that read the clients, and the model that fixed it showed it: 50 of 100 rows, and no error.

**Cause.** A page token named only a partition and a key. The host ended the scan at the last partition that it now held.

**Fix.** The token names the shard too, and a host refuses that of another.

**Test.** `TestAScanFailsIfItsHostRestartsWithAnotherShard`.
