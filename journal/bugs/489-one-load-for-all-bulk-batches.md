# A publisher whose first bulk batch met an empty cluster was never paced

**Fixed.** Found by a model that tested the fixes: after a seed of 500 rows, a backfill of 40 s of the link returned in 1 s, and hosts refused.

**Cause.** Since the fix of 256 a publisher had one load for its life, and a load that begins in an empty cluster is not paced.

**Fix.** In Go and Python, each bulk batch is a load of its own.

**Cost.** One more call for each bulk batch. A first load that is made of many such batches is paced after the first.

**Test.** `TestABulkPublishFailsNoLookup`, whose first rows are now bulk too. Python was checked with the tester's script.
