# A salvage vouched for rows of a log that it had failed to read

**How it showed.** One read of a killed relay's log was failed with `EIO` during `freshet salvage`, which logged a warning and exited 0.
If the read was a late one, the salvage also said that the partition had every change up to the log's end, though its files differed from a sound run's. That was so in 5 runs of 5.
An operator who then deletes the folder, as the steps of a recovery allow, loses those rows.

**Found by** a tester who attacked [the fix for unreadable files](unreadable-checkpoint.md), with `strace` injecting the error into the real program.

**Cause.** A salvage took any error in a log for damage, and went on with what came before. And it reads a partition once to say how far it has got, and again for each table, and never compared those.

**Fix.** An error of the system in a log fails the salvage, as one in a checkpoint did. So does a copy that has less when it is read again ([`salvage/folder.go`](../../internal/tool/salvage/folder.go)).
Each run in which the error was injected then exited 1.

**Tests.** `TestASalvageFailsOnALogThatTheSystemWillNotRead` and `TestASalvageFailsIfACopyHasLessWhenItIsReadAgain`.

**Cost.** A folder whose log has a bad sector must be copied first, with as much of the log as can be read, or without it. The error says so.

**Attacked** by another tester. Both tests fail without the fix, and each passed 8 times with the race detector on busy cores. The same fault in another file showed [a bug of its own](unreadable-marks.md).
