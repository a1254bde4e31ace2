# `merge` adds no row if a trainer deleted any before the override

**Fixed.** Found by the audit, with `restore-relays --seed 847202`. Three rows that only the lost history had were left out, and counted as in doubt. Before the fix of [113](113-no-right-choice-for-a-salvage.md), that run lost 221.
The scenario used to import before the override, which the fix of 129 refuses.

**Cause.** An override raises the horizon, which was also the only record of how far tombstones had been dropped. So any absent row might be one whose delete was forgotten, though every tombstone was still there.

**Fix.** A copy keeps that watermark apart, as `Purged`, in its image too. A rescue that took over two bounds would still have lost the tombstones themselves, so a group that is halted or closed drops none.

**Tests.** `TestAMergeAddsARowThoughAnotherWasDeletedBeforeTheOverride` and `TestAGroupKeepsItsTombstonesUntilItIsReopened`. The audit's seed now holds, and so does `restore-host --seed 321069`.

**Cost.** 16 bytes in a partition's image after an override. An image of an earlier version is judged as coarsely as before. Tombstones that were really dropped are [113](113-no-right-choice-for-a-salvage.md).
