# A log that had lost its newest file passed for a shorter one

**How it showed.** One member's folder was empty, a second had lost the newest file of its log, and the third had been down. The last two elected a leader with no override, and wrote over acknowledged entries.

**Cause.** `wal.Open` saw a missing segment only as a gap between two others.

**Fix.** Once a new segment is durable, and before it takes a write, the one before it is ended with a *seal*. A log whose last segment is sealed is damaged, so its member holds nothing and the group waits.
A torn seal is ignored. An earlier release reads a seal as the state of a group that it does not have.

**Tests.** `TestAnEmptyMemberAndOneThatLostALogFileMakeTheGroupWait`, `TestALogThatHasLostItsNewestSegmentsIsDamaged`.

**Cost.** 35 bytes and one more fsync for each segment. A segment that an earlier release closed has no seal.

**Found by** the review that made the list of known bugs.
