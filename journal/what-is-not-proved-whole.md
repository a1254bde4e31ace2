# An empty table's receipt proves nothing

## The problem

[1215](bugs/1215-upgrade-calls-empty-tables-whole.md), [1216](bugs/1216-reopen-passes-a-backup-that-lacks-a-table.md) and [1218](bugs/1218-first-load-tried-during-a-rollback.md) each served an empty or partly filled table.
The origin looked at a table's rows only if the catalog had nothing on it. But an upgrade, a rollback and `release complete` all put something there, also for a table with no rows.

## The rule

Only the end of a first load shows that a table has been filled. For any other table, and for one that a later load may have emptied (`MayAwaitFirstLoad`), a beginning and `reopen` ask whether the origin has rows of it.

## Options

| option | outcome |
|---|---|
| Have the upgrade skip empty tables | It mends neither the clusters that have been upgraded, nor 1218. It is done as well, for the sake of exports. |
| Know the upgrade's receipts by their points, which have no terms | My first plan. But a rollback renews the receipt with a point of its own, and so does the merging of points. Not built. |
| Refuse every empty table during any load | The simplest. But a served table whose rows have all expired would fail its rankers at a trainer's restart. Not built. |
| **Refuse an empty table unless a first load of it has ended** | Chosen. |

## Cost

A table that `release complete` found empty is now refused during its first load, as the manual promises of any empty table. Before, it was served in part.
Each turn of beginnings on tables that were upgraded or filled by plain publishes takes one more call to each origin node.
