# A restarted origin node changed a file of its hard-linked backup

**Fixed.** No row was harmed. It came with the origin's reserve of disk room, after `c18d1f92`.

**Found by** a model that followed the manual's steps for a backup on real processes, in 3 runs of 3. With `cp -a` it did not show.

**How it showed.** Within a second of the node's start, `reserved-room` in the backup shrank from 46 to 4 MB, and then followed the live node. A list of the backup's checksums failed. The manual promises that a node never changes a file that has a second link.

**Cause.** The reserve was truncated and grown in place, with no look at its links.

**Fix.** A node that starts gives up its own link to such a file, and reserves anew. The other choice was a further step in the manual, which would have left today's backup scripts broken.

**What it costs.** The backup holds the old reserve's room until it is moved away, as it holds that of every other file that the node replaces.

**Test.** `TestAReserveChangesNoFileThatABackupHasLinked`, which failed without the fix. The tester's script passes.
