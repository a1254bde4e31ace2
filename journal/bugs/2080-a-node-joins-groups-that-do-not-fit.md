# 2080: An origin node joins groups that it has no memory for

**Open.** Found by the model that built [the stop](../an-origin-at-its-limits.md), and first listed as a part of [bug 1880](1880-full-origin-takes-exempt-writes.md).

**How it shows.** A node that is given a seat, or that starts on an empty folder, loads all of the group's rows. If its memory limit is below what they take, it is killed, and is killed again after each start. The other two members go on.

**Cause.** Leaders hold back only writes. Nothing compares a snapshot's size with its receiver's memory.

**Why it is not fixed.** There was no time, and no fix was tried. A receiver could refuse a snapshot as it does for its disk. It would have to count the rows that the snapshot replaces, or a full member that had fallen behind could never catch up.

**Test.** `TestANodeJoinsNoGroupsThatItHasNoMemoryFor` is expected to fail.
