# 1250: A restarted mirror brings expired rows back, and a dead rank's rows expire

**Both are open.** A fix of the first lost rows, and no rule can fix the second. A model that tested the known issues listed both. [Bug 200](200-expiry-and-the-mirror.md) had left them.

## The restart

**How it showed.** A trainer attached with `expired_rows="leave"`. At each restart it published every row that had expired, and hosts served those for another `ttl`.

**Cause.** A row that the origin lacks may have expired, or may never have been published with these weights.

| option | why not |
|---|---|
| Leave missing rows out if the table's receipt says that it is whole | A job that loads, trains and then attaches would lose its updates of expired rows. So would one that was killed with rows on their way. |
| Do so if the weights have a checkpoint's digest | That mends the first job, and not the second. |
| Keep a tombstone for each expired row | Expiry is there to free that memory. |
| **Do so if the checkpoint's rows are known to have all been published** | Built in 244ca84a, and undone. |

**The attempt.** Once the origin has acknowledged every change from before a save, the mirror records a mark of that save's digest, among [the run's proofs](../proof-of-descent.md). A new mirror with `"leave"` whose weights have a mark takes missing rows for published.
Without a mark it publishes them, as before. So it does with `"refuse"` and `"publish"`, whose trainers have said that rankers need every row. Nothing new is stored in the origin.

**Its known costs.** Such an `attach` waits until it has compared every row, so that a row that is trained meanwhile is not taken for expired. A table with a `ttl` fills its room for proofs twice as fast.
In two cases a row that had expired and was then trained stays out until it changes again. One is an edit by hand that was saved and never marked, if the trainer died before the sweep found it. The other is a restart, after a rollback, from a checkpoint that is later than the restore point.

**Why it was undone.** The mark says that the origin once had a row, and not that it lost the row by expiry. [Evictions, rollbacks and deletes take rows too](1760-restart-leaves-out-rows-that-never-expired.md), and a restart then left out rows that were in use. That is worse than serving an idle row's true weights for another `ttl`.

**Test.** `test_a_restarted_mirror_leaves_expired_rows_out` is expected to fail. It has moved to `test_ttl.py`, where `attach` has its own defaults.

## The dead rank

One writer publishes 4,000 ids, and then only 3,500 of them. In one world the other 500 belong to a worker that has died, and must stay. In the other they are items that nobody looks at any more, and must go with no operator's help, which is what a `ttl` is for.
The origin gets the same requests in both, so no rule tells them apart.

If each rank has a writer's name of its own, the origin sees one name fall silent. But so it does when a job is scaled down or renamed, or a backfill ends. Holding expiry then would stop it for good in those clusters, and a row does not record its writer.
The ranks of one sharded job are not affected: they stop together, and the clock stops with them.

`test_the_rows_of_a_dead_rank_do_not_expire` has both worlds in one table, and is expected to fail.

**A second model tried to refute this,** and could not for writers that share a name. For the others the argument is weaker than it reads. A mirror's `close` could tell the origin that it has ended on purpose, which a kill never does, and the origin could hold expiry while a mirror has fallen silent without that, as it does for `max_expiry_share`.
That needs no writer in each row. But jobs are often scaled down by a kill, so it would stop their expiry until an operator spoke, and plain publishers have no end to announce. It is a trade with a new command, and was not built. A warning in status alone would be possible, and would be no fix.
