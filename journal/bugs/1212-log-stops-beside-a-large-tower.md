# A tower of 8 MB, or heavy load, stopped a relay's log

**Fixed.** Found by a model that tested restores. A run on 96 relays had [shown it under load](../a-robbed-relay.md), 767 times.

**How it showed.** A trainer published a few rows 20 times a second, and a tower of 8 MB twice a second. Both relays served every step, and were then killed.
Their salvage lacked the whole run, 44 s, in the tower's partition. The disks were healthy.

**Cause.** There were four.

1. A small partition could gather only 4 MB for the disk, and a layer was copied into that. Any change that followed a larger layer ended the log.
2. Those 4 MB are about a second of a fast stream, however much memory the relay had to spare.
3. Each round of writes waited for the slowest sync of the last, in any partition.
4. After a stop the next checkpoint waited a tenth of the target. After a stop during a checkpoint it could wait three targets.

**Fix.** Layers wait by reference, the other steps borrow spare memory, no log waits for another, and a checkpoint follows a stop after a quarter of a second. [The design](../what-waits-for-a-relays-disk.md) has the options and the costs.

**Tests.** Each of these failed before.

| test | how it failed |
|---|---|
| `TestALogGoesOnBesideLargeLayersAndSkipsTheirReplacedVersions` | Version 9 of 15 came back. |
| `TestALogOutlastsAStallOfItsDiskInSpareMemory` | Version 9 of 10 came back. |
| `TestALogThatWaitsForTheDiskHoldsUpNoRound` | A second round was begun on a log that had not finished the first, so its caller had to wait for all. |
| `TestACheckpointFollowsAtOnceWhenALogStops` | A second after a stop during a checkpoint, version 10 of 11 came back. |

On the real programs, 20 s of wide rows at about 135 MB/s into two partitions stopped the relays' logs 4 times before, and never after. That is one run each. The run on 96 relays was not repeated.
