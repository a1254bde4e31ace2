# 1204: The rest of a large batch landed over a later batch of the same publisher

**Fixed.** A model that tested the clients found it.

**How it showed.** One thread published a table with `bulk=True`, and another then published 200 of its ids through the same publisher. Both calls succeeded, and hosts kept the older values of 149 rows in Python and about 190 in Go. A plain batch of 200 MB did the same.

**Cause.** A part took its place in the order only when it entered its lane, and a large batch enters bit by bit. Python had a guard for this, but only against a signal's handler on the same thread.

**Fix.** [A batch takes its place when its call begins](../the-order-of-a-publishers-batches.md). The guard for handlers is gone, so such a bulk batch now succeeds where it used to raise.

**Tests.** `TestALoadLeavesOutWhatLaterBatchesHavePublished`, `TestABatchThatIsSlowToQueueStaysAheadOfALaterOne` and `test_batch_order.py`. Before the fix, the earlier batch had the higher versions in each.
