# 1970: A checkpoint whose layer was taken back removed the relay's log

Found by a model that [tested the fixes to memory](../tries-against-tombstones-and-full-nodes.md). It came with the fix of [bug 1542](1542-a-hung-disk-keeps-replaced-layers.md), and was never released.

**How it showed.** A relay had a layer of 40 MB, room for one spare copy, and 10,000 rows that were only in its log. Its disk was frozen for 10 s in the middle of a checkpoint, while the layer went on changing. Five seconds after the thaw the relay was killed. Its folder then had none of those rows, though they had been logged over 30 s before. The manual says that such a folder lacks only the last few seconds, and a rescue salvages from it.

With ample memory, and on `c18d1f92` with the same limit, the folder had every row.

**Cause.** The relay took the replaced layer back from the stalled write, so the checkpoint failed. Any such failure was taken for a full or broken disk. The last checkpoint's log is then removed to make room, and the next try waits for a tenth of the target. With the default target, that log can have half an hour of changes.

**Fix.** A layer that was taken back is no fault of the disk. The last log stays and goes on, and if it has stopped too, the next checkpoint comes at once. Status still reports the failure. On the real programs, the same case then kept every row.

**Test.** `TestACheckpointWhoseLayerIsTakenBackLeavesTheLastOnesLog`, which was seen to fail without the fix.
