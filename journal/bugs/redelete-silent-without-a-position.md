# `redelete` said nothing of rows that a copy with no position lacked

**How it showed.** A host had dropped the tombstones of 50 rows, and was stopped while it followed an override. Its folder was salvaged by itself. `redelete` counted no row as deleted, in doubt or unknown, and the 50 stayed at the origin.

**Found by** reading the code, while [a like case](deletes-that-an-export-still-misses.md) was fixed. It was then shown on real processes, with a folder that was edited into that state.

**Cause.** Such a copy may have rows of two histories, so its salvage has no position. `redelete` offered no absent row without one, and counted them only for a salvage of another cluster.

**Fix.** It offers them. Without a position the origin finds each in doubt, so they stay, and are counted as `UNKNOWN TO THE SALVAGE`.

**Test.** `TestRedeleteCountsTheRowsThatACopyWithNoPositionLacks`.

**Cost.** `import` and `redelete` list the origin's ids for such a salvage too.

**Tried against it.** A tester read the change, and found no way for such a salvage to delete a row that it only lacks. Nothing more was run.
