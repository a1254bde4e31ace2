# A folder in use was taken for a copy, after a step of the clock or a kill in an upgrade

**How it showed.** All origin nodes restarted on their own folders while one relay was down, and acknowledged nothing, since they waited for every relay. No answer was wrong.
It took a clock that had been put back to before `IDENTITY` was written, or a kill just after the folder was [raised to format 2](earlier-release-skips-an-override.md).

**Found by** a tester of [the fix that caused it](backup-over-a-live-folder.md), on real processes. No real clock was set: every date on the nodes' disks was moved instead.

**Cause.** A file counted as written over if its last change was later than the mark's date. The two came from a wall clock at different times. And the new format went into `IDENTITY` before the mark was renewed.

**Fix.** The mark lists those files' times of change, and a folder is a copy if it has one that is not listed (`disk/original.go`). So a restore also shows if the clock was put back before it.
An earlier release's mark lists none, and goes by its date, except for an `IDENTITY` of format 2. A node renews its mark at every start on its own folder.

**Tests.** `TestAStepOfTheClockChangesNoVerdictOnAFolder`, `TestAFolderIsNoCopyIfItsNodeDiesJustAfterRaisingItsFormat`. Both cases were run again.

**Cost.** `ORIGINAL` has more lines, and a start writes it once more.

**Left.** The first start after an upgrade still goes by the clock.

**Tried against it.** A tester killed each origin node 25 times as it started, on real processes, with the only region down. A folder from b3ea31e7 and one that had been renamed passed for originals.
One that was written over by `cp -r` or `tar` did not, nor one of hard links. No clock was stepped.
