# 1291: The log took the history's room

**Fixed.** Found by a model that tested real processes.

**How it showed.** On disks of the planned size, the log and its spares kept 720 MiB for 166 MiB of rows, and the history got 100 of its 325. A rollback by 45 s, with a history of 60 s, was refused in all 22 tries.

**Cause.** The log grew long whenever twice the rows were free, and history deleted itself to keep that much free. So the two took turns, until history had only what lay beyond seven times the rows.

**Fix.** History counts what the log takes beyond twice the rows as free, since one cycle gives it back. It still leaves what the groups need for a cycle, and the log is long only if one more cycle would leave the room for a save.
Shortening the log only once history is cut short was rejected, because those records are gone by then.

**Cost.** On a tight disk a node writes checkpoints more often. It measures its log's files once a second.

**Test.** The same run had none of 11 rollbacks refused. `TestALongLogTakesNoneOfTheHistorysPlannedRoom` checks only the arithmetic, and fails with the old rule.
