# A session with only dense layers waited for a place in silence

**Fixed.** A model that [tested the core](../tries-against-the-core-with-slow-nodes.md) found it by reading. It was shown only in a unit test.

**How it showed.** The first session of a model that has only dense layers sent nothing while other hosts had the relay's places. Its receiver would give it up after a quarter of a target, and begin again.

**Cause.** A session that waits shows that it is alive with a block of no rows, and a block needs a table that is not dense.

**Fix.** Such a session does not wait. Places ration the reading of rows, and layers have never needed one.

**Test.** `TestASessionWithOnlyDenseLayersWaitsForNoPlace`, which we saw fail without the fix.
