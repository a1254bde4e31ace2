# Tries against the catalog's later fixes

A model that had not written them read the fixes of [1570 to 1574](tries-against-the-catalog.md), and tried them on real processes. It found no bug. Each try ran once, on a busy machine.

## What held

| try | result |
|---|---|
| Two TorchRec ranks with a row-wise plan are killed in their first publish. One comes back with `initial=False` and the other, 3 s later, with `initial=True`, and an origin node is killed meanwhile. Both ways round. | `release complete` refused both times, once with 108,633 of 200,000 rows. After a start with `initial=True` on both it passed, with all rows right. |
| A forced rollback into a PyTorch mirror's paced first publish | The table stayed open with 15,633 of 150,000 rows, also after every node was killed. A rollback to a later time made it whole, and so did a mirror that started from its checkpoint. |
| A late region has retired a release that is live nowhere, and the restored origin has taken rows for it | The release was kept. Once it was promoted, all relays and hosts had the origin's rows and none of the lost ones. It could be retired again. |
| An upgrade from `4783cbfe` after 45 loads, with hosts and a region that had left at three ages, and then 40 loads while origin nodes are killed | All took the new catalog, and served the origin's rows. The backup from before the upgrade was then restored and rescued, with no table open. |
| `go test -race ./internal/node/origin/...` | It passed. A first run, at idle priority beside two audits, had waited in vain for a connection in `TestABulkPublishMakesNoCallThatOutlastsItsContext`. Neither showed a race. |
| The audit's `lifecycle` at `f3b95c79`, seeds 16301 and 16302, with 1.9 million rows acknowledged in each | 16302 held. In 16301 the checker `rescued` named two rows. That audit lacked the fix of [1601](bugs/1601-the-audit-took-a-put-back-for-a-loss.md), and the row that I read, `exact/3058`, is such a put-back: two calls overlapped, and the origin answered with the winner's bytes before the backup. |

## The altered tests

The fixes only add tests, and one step to `TestATrainerThatLeavesRowsOutMakesUpForNoKilledOne`, which is stricter for it.

## Leads

- A mirror with `initial=False` does publish the rows that differ. So in the first run above the table had all its rows, and stayed open all the same. The same should hold for a rank that has none of a table's rows.
- From reading: a program that calls `BeginFilling` without `Parts` does not close a table that a rollback has cut back, although the refusal says "start its trainer".
- 1570 was only read: no try spent the 2,048 terms that it takes.
