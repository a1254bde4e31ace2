# `merge` undoes a publish of the same bytes on a backup

**Open.** Found by the audit, with `restore-relays --seed 847202`. A trainer ran on a resumed backup, and published the bytes that a rounded row already had. The lost history had deleted that row, and `redelete --doubtful merge` deleted it again, over the later publish.

**Cause.** Such a publish leaves the row its version, so the group takes the row for unchanged since the fork. Only an override makes the next write take a version.

**To try.** A flag in the entry, so that stored logs replay as they did, by which a row's first write after a cold start takes a version too. That sends each such row once more. Nothing has been built.

**Test.** `TestAMergeSparesARowThatATrainerGaveItsOwnBytesOnABackup` is expected to fail.
