# The log writes over a backup that was made with hard links

**Fixed.** Found by a model that read the documents, which admitted it, and then showed it with a test.

**Cause.** The log reuses old segments. A backup by `cp -al` shares their bytes.

**The kind is wider than reuse.** The proposed fix was to reuse no file that has a second link. A test that links the whole folder showed that this is not enough:

- The segment that is being written goes on growing, and later gets a footer. A log whose last segment has a footer counts as damaged, so the backup would be set aside at its restore.
- A start does the same to the last segment of a backup that was taken of a *stopped* node.
- A spare can be linked after it was chosen.
- A relay truncates and appends to its logs, the history appends, and `Create` empties a file that exists.

**Fix.** One rule, in `disk`, through which every node writes: before any change, a file with a second link is replaced by a private copy, durably.
The log also deletes a linked segment where it would have made a spare of it, which only saves that copy.

Starting a new segment when a link is seen would avoid the copy, but the old segment needs its footer, and each other kind of file would need a rule of its own.

**Tests.** `TestABackupByHardLinksIsNotWrittenOver` and `TestNoChangeReachesAFilesOtherName`. Both failed before.

**Cost.** An `fstat` before each write, which takes 0.7 µs here. The log writes 256 KiB at a time. After a backup, each open file is copied once, while its writer waits. That is one segment of an origin's log, of 32 MiB or a 64th of the log.

**What is left.** A write that has already passed its check when the link is made lands in the backup, as if the link had come an instant later. Links that are made one by one are no snapshot of a running node, any more than copies are.
