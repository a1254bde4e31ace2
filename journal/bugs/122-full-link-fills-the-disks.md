# A full link filled every origin disk

**Fixed.** Found by a model that tested the origin. On disks of four times the rows, all three nodes exited, and could not start again.

**Cause.** A checkpoint also held each region's backlog with its bases, up to 3.3 times the rows. No allowance counted them.

**Fix.** Backlogs get half of the room that is free beyond what the node must keep, measured as they are written, and stop there. A snapshot is held to the same share. A failed checkpoint says how much room is missing.

**Test.** None yet fails without the fix. `TestRegionsThatAreAwayDoNotFillTheOriginsDisks` also passes on `172943cd`, with two regions or four. It publishes dense layers, and the finder's script publishes rows. That script passes now.

**Cost.** A node that starts from such a checkpoint, and leads, sends whole the rows that were left out. The format is the same.

**Not done.** A snapshot goes by its sender's room, so a receiver with a far smaller disk can still be sent too much. `damaged-log-*` is in no allowance.
