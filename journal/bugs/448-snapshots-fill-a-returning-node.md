# A returning node filled its disk with snapshots

**Fixed.** Found by a model that tested the origin and its disks. On four times its rows, beside full links and larger disks, it exited up to 14 times.

**Cause.** A snapshot had as much of the regions' backlogs as its sender's disk had room for.

**Fix.** The receiver says how much it can take: half of what it has to spare, divided among its seats.

**Test.** `TestSnapshotsFromLargerDisksDoNotFillAReturningNodes`.

**Cost.** A fetch has one more parameter. If that node leads, the rows that were left out cross whole.
