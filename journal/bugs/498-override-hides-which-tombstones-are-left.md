# `merge` adds no row if a trainer deleted any before the override

**Open.** Found by the audit, with `restore-relays --seed 847202`. Three rows that only the lost history had were left out, and counted as in doubt. Before the fix of [113](113-no-right-choice-for-a-salvage.md), that run lost 221.
The scenario used to import before the override, which the fix of 129 refuses.

**Cause.** An override raises the horizon, which is also the only record of how far tombstones have been dropped. So any absent row may be one whose delete was forgotten, though every tombstone is still there.

**To try.** Keep the version of the last dropped tombstone apart from the horizon, in the image too. Nothing has been built.

**Test.** `TestAMergeAddsARowThoughAnotherWasDeletedBeforeTheOverride` is expected to fail.
