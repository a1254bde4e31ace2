# A drop that the origin had lost was undone in silence

**How it showed.** A table was retired and dropped after the backup. After the restore, `import` and `redelete` exited 0 without naming it, and every host served its 378 rows again.

**Found by.** A tester of [the fix for retired tables](retired-table-stops-a-salvage.md).

**Cause.** An import passes over a retired table that its snapshot lists as empty. That is right for an export, but in a salvage the emptiness is what was lost.

**Fix.** A salvage's retired tables are always judged. `redelete` fails, names the table, and says to drop it again.

**Test.** `TestADropThatTheOriginHasLostIsNotPassedOver`.

**Cost.** None was seen.
