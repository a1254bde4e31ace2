# 1250: A restarted mirror brought expired rows back, and a dead rank's rows expire

**The first is fixed. No rule can fix the second.** A model that tested the known issues listed both. [Bug 200](200-expiry-and-the-mirror.md) had left them.

## The restart

**How it showed.** A trainer attached with `expired_rows="leave"`. At each restart it published every row that had expired, and hosts served those for another `ttl`.

**Cause.** A row that the origin lacks may have expired, or may never have been published with these weights.

| option | why not |
|---|---|
| Leave missing rows out if the table's receipt says that it is whole | A job that loads, trains and then attaches would lose its updates of expired rows. So would one that was killed with rows on their way. |
| Do so if the weights have a checkpoint's digest | That mends the first job, and not the second. |
| Keep a tombstone for each expired row | Expiry is there to free that memory. |
| **Do so if the checkpoint's rows are known to have all been published** | Chosen. |

**Fix.** Once the origin has acknowledged every change from before a save, the mirror records a mark of that save's digest, among [the run's proofs](../proof-of-descent.md). A new mirror with `"leave"` whose weights have a mark takes missing rows for published.
Without a mark it publishes them, as before. So it does with `"refuse"` and `"publish"`, whose trainers have said that rankers need every row. Nothing new is stored in the origin.

**Cost.** Such an `attach` waits until it has compared every row, so that a row that is trained meanwhile is not taken for expired. A table with a `ttl` fills its room for proofs twice as fast.
In two cases a row that had expired and was then trained stays out until it changes again. One is an edit by hand that was saved and never marked, if the trainer died before the sweep found it. The other is a restart, after a rollback, from a checkpoint that is later than the restore point.

**Tests.** `TestARestart` in `test_ttl.py`. Its first test and the case `published` were seen to fail without the fix. The other cases hold that every doubtful row is published.
It replaces the expected failure of the same name in `test_open_limits.py`, whose fixture made every `attach` start a new run.

## The dead rank

One writer publishes 4,000 ids, and then only 3,500 of them. In one world the other 500 belong to a worker that has died, and must stay. In the other they are items that nobody looks at any more, and must go with no operator's help, which is what a `ttl` is for.
The origin gets the same requests in both, so no rule tells them apart.

If each rank has a writer's name of its own, the origin sees one name fall silent. But so it does when a job is scaled down or renamed, or a backfill ends. Holding expiry then would stop it for good in those clusters, and a row does not record its writer.
The ranks of one sharded job are not affected: they stop together, and the clock stops with them.

`test_the_rows_of_a_dead_rank_do_not_expire` has both worlds in one table, and is expected to fail.
