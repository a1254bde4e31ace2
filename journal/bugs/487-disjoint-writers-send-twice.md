# A slow trainer sent its batches twice beside a writer of other rows

**Fixed.** Found by a model that tested the fix of [127](127-killed-trainer-lands-late.md). Publishes of 3 s failed a timeout of 5 s.

**Cause.** Beyond 8,192 rows, any row of the table counted as shared. And after a pause, a racing writer's allowance fell to that of its batch's first and quickest part.

**Fix.** A request that took over 100 ms is compared with up to 64 rows for each of its own, of the group's last 262,144. An allowance only halves.

**Test.** `TestASlowRequestIsComparedWithManyRows`.

**Cost.** Up to 2 MiB for each group that a node has led, and that comparison under the node's lock. Beside a still busier writer, a slow trainer that pauses for over 30 s sends again as before. That is what 127 costs.

That fix has since been replaced by [one rule for late writes](../late-writes.md), which lists the tests that stand for this one.
