# A backup that was written over the origin's folders passed for the originals

**How it showed.** The origin's folders were copied, 100 more rows were acknowledged, and every node was killed. The copies were written over the folders with `cp -a`.
With its only region down, the origin acknowledged a publish after 10 s, and lacked those rows. Restored into empty folders, it waited.

**Found by** the author of [an earlier fix](backup-from-before-the-mark.md), which left this out. It was then shown on real processes.

**Cause.** Only the file `ORIGINAL` spoke for a folder. It stayed valid if the backup lacked it, or was under a minute old.

**Fix.** No tool can set the time of a file's last change. A folder is a copy too if, since it was marked, `IDENTITY` has changed, or a file of the log has been changed and dated back (`disk/original.go`).
The first shows a tool that writes every file, and the second one that skips equal files. The node looks before it opens its log, and marks the folder as a copy at once.

**Test.** `TestABackupThatIsWrittenOverAMarkedFolderShows`. The case was run again, with all files and with the log alone, and through a second restart.

**Cost.** `chown -R` or `chmod -R` on a stopped node's folder makes it a copy, as does mending its `IDENTITY`. If that befalls two members of a group that restarts whole, it waits for every relay. No format has changed.

**Left.** Old bytes that are written into the log alone, under a new date, look like the node's own writes. That is [a disk that was rolled back](only-witness-out-of-reach.md).
