# A full link filled every origin disk

**Fixed.** Found by a model that tested the origin. On disks of four times the rows, all three nodes exited, and could not start again.

**Cause.** A checkpoint also held each region's backlog with its bases, up to 3.3 times the rows. No allowance counted them.

**Fix.** Backlogs get half of the room that is free beyond what the node must keep, measured as they are written, and stop there. A snapshot is held to the same share. A failed checkpoint says how much room is missing.

**Test.** `TestRegionsThatAreAwayDoNotFillTheOriginsDisks`. While it published dense layers it passed without the fix, so it publishes as many bytes of rows.

**Cost.** A node that starts from such a checkpoint, and leads, sends whole the rows that were left out. The format is the same.

**Later.** [448](448-snapshots-fill-a-returning-node.md) and [438](438-damaged-log-fills-the-disk.md) were left over.
