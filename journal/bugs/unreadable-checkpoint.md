# A relay deleted a checkpoint that it merely could not read

**How it showed.** A relay or host starts on a file that the system will not read: a restore has given it to another user, or the disk fails one read.
The node deleted the checkpoint, though it was whole. If only the log could not be read, the next save replaced that.
After a loss at the origin, those files may be the last copy of acknowledged rows.

**Found by** a tester, by reading.

**Cause.** `Cache.Load` took every error but "no such file" for damage.

**Fix.** After an error of the system, the checkpoint and its logs are renamed to `unreadable-N-*`, and the node is filled by its peers as before. Only a file that was read and failed a check is deleted.
Stopping the node would be simpler, but then one bad sector would need a person.

**Tests.** `TestFilesThatCannotBeReadOutlastTheNextSave`, and `TestADiskThatNeverReadsKeepsOnlyAFewFiles` for the limit.

**Cost.** Up to eight old files of a partition stay until an operator deletes them. The node's log names them, and [now status does](unreadable-files-not-named.md). A ninth is replaced by the next save.

**A case that the fix missed.** A tester failed the first read of a relay's log with `EIO`, after a restore of the origin. That was taken for no log at all, so the relay set its rows aside without it, and later replaced it: a salvage had 200,000 rows of 201,000.
`freshet salvage` passed over such a log without a word. An error of the system in a log's header now counts like any other, and the same run keeps all the rows: `TestALogWhoseHeaderCannotBeReadIsNotTakenForNone`.

**Tried against the fix,** by a tester who did not write it: `EIO` at four reads of a checkpoint and five of a log, one at each start of a real relay. It kept both files every time.
But [a salvage went on without the log](salvage-vouches-for-an-unread-log.md), and [a recovery passed over the renamed files](unreadable-files-not-named.md). Both are fixed.
