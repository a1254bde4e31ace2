# An import that stays on record refuses every later rollback

**Open.** Found by a model that tested the fix of 494, which caused it.

- **Cause.** The import of an export that ran beside another import stays on record as unfinished. So does a killed one whose table is then dropped. Status shows neither.
- **To try.** Warn in status, and let a drop end the record. Nothing has been built. The fix of 494 stays, since the bug that it mends deleted rows.
- **Test.** None yet.
