# Bugs in the operator's tools

Each has a test.

| what happened | cause | fix |
|---|---|---|
| `status` could say "about 0.0s to go" of a region that was far from ready. | Senders count overdue rows only in feeds that have a session and have finished comparing. When a session ended, its rows left the count, which looked like a great gain on a small rest. | No estimate until every partition is being fed, and status says how many are not. A trend begins again when a sender's feeds change. Seconds are rounded up. |
| `status` exited with 0 on CRITICAL. | It had answered, which was all that we meant by success. | It exits with 2, as monitoring plugins do. 1 still means no answer. |
| Once any table had been dropped, no later snapshot could be rolled back to without naming all the others. | A dropped table stays in the file as retired, so it is exported, empty, and an import refuses retired tables. | A retired table that the snapshot has as empty is passed over. |
| A snapshot could not be imported beside a table called `items.ids` or `tower.7`. | A tensor may be named just after its table, and that reading came first. | An export's names are read only as an export writes them. |

The last two came of reading the snapshot code for ways to lose rows. That reading found no such way.
