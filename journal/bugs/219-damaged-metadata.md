# A damaged `.metadata` crashes or hangs the import

**Fixed.**

**Found by.** A model that tested bad input.

**How it showed.** One flipped bit gave `out of memory`, too few offsets an index out of range, and an integer of 2 MB no answer in 30 s.

**Cause.** The pickle library allocates any length that it reads, and no chunk was held against its tensor.

**Fix.** The pickle's opcodes are walked first, and each length must lie within the file. Each chunk must fit its tensor and its archive.

**Test.** `TestNoFlippedBitInADistributedCheckpointChangesARow`, `TestAHugeIntegerInMetadataIsRefused`.
