# 1760: A restart left out rows that had never expired

**Fixed,** by undoing [the fix of 1250's restart](1250-expired-rows-and-restarts.md). A model that tested that fix found it.

**How it showed.** A table had a `ttl` of 30 days, so nothing expired. A trainer with `expired_rows="leave"` restarted from a checkpoint, and `close` succeeded. Hosts then lacked rows of its model:

| after the checkpoint | rows not found | with `bbf1eae2` |
|---|---|---|
| Four more steps evicted raw ids. | 60 of 99 | 0 |
| The operator rolled back to before the table had grown. | 50 of 100 | 0 |
| A smaller checkpoint was attached with `extra_rows="delete"`. | 50 of 100 | 0 |

The first takes only an ordinary restart. With `"refuse"` it lost nothing.

**Cause.** The mirror took each missing row for expired if the origin had once had all the checkpoint's rows.

**Fix.** The rule is gone. To keep it, its mark would have to end at every eviction, delete, rollback, import and override, and [an unmarked edit by hand](1250-expired-rows-and-restarts.md) would still be lost. That was not built.

**Test.** `test_rows_that_were_deleted_after_its_checkpoint_have_not_expired` was seen to fail with the rule.
