# A chunk whose own CRC fails is published

**Fixed.**

**Found by.** A model that tested imports of files as other programs leave them.

**How it showed.** 129 of 2,000 served rows had never been saved.

**Cause.** The reader took a chunk's offset from its archive, and ignored the CRC.

**Fix.** Every member of a chunk's archive is checked before the chunk is first read.

**Test.** `TestNoFlippedBitInADistributedCheckpointChangesARow`.

**Cost.** One more reading of each chunk that is imported. It was not timed.
