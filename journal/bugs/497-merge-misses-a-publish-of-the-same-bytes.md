# `merge` undoes a publish of the same bytes on a backup

**Fixed.** Found by the audit, with `restore-relays --seed 847202`. A trainer ran on a resumed backup, and published the bytes that a rounded row already had. The lost history had deleted that row, and `redelete --doubtful merge` deleted it again, over the later publish.

**Cause.** Such a publish left the row its version, so the group took the row for unchanged since the fork. Only an override made the next write take a version.

**Fix.** So does a term that follows a restart of the group, as every restore's does. A flag in the term's entry says so, and stored logs replay as they did.
A retry from before the restart still gets the version that its row kept, which is why the override's own watermark could not be used.

**Tests.** `TestAMergeSparesARowThatATrainerGaveItsOwnBytesOnABackup` and `TestOnlyARowsFirstWriteAfterARestartTakesAVersionForItsOwnBytes`. The audit's seed now holds.

**Cost.** After a cold start, each row that is published with its own bytes crosses once more. The Raft protocol is 6, and the origin's format 7.
