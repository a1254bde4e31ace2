# 1250: A restarted mirror brings expired rows back, and a dead rank's rows expire

**Fixed for a mirror that dies beside others, and otherwise open.** A fix of the restart lost rows, and no rule can save a plain publisher's. A model that tested the known issues listed both. [Bug 200](200-expiry-and-the-mirror.md) had left them.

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
That needs no writer in each row. But jobs are often scaled down by a kill, so it would stop their expiry until an operator spoke, and plain publishers have no end to announce. It is a trade, which the next section makes.

## A roster of mirrors

A mirror already reported to the leader of group 0 every two seconds. It now names its tables, and a last report with none says that it has ended on purpose. The leader keeps a [roster](../../internal/publishing/expiry/roster.go) in each table's logged clock, so it outlives restarts.
A mirror is *missing* if it is silent while one that ran beside it goes on. Every group's clock then stops. The first rank stands for a sharded job.

| option | verdict |
|---|---|
| Let the clock run, and hold the due rows, as for `max_expiry_share` | They would all be due when the mirror returned, and go before it had trained them. |
| Keep the list in the leader's memory | The next leader would never hear of the dead one. |
| Wait for any silent mirror | A job that is killed and restarted smaller, or under other names, would stop its expiry. |
| Keep only the versions that the dead mirror may have written | Later ids would go on expiring, but the log needs a list of ranges, and a few deaths cover every version. |
| Wait for a limited time | That is only a longer `ttl`. |
| **Stop the clock while a mirror that ran beside it goes on** | Built. The others were only argued. |

**What it costs.** A worker that is killed on purpose while the others go on sends just what a dead one does. So its table's ids expire only after `freshet expire`, which an alert asks for, or once the others have restarted, or while the origin is full. The same holds if a mirror's last report is lost, and if a worker is replaced under a new name. The Raft protocol is now 10.

**What stays open.** A dead mirror's rows still expire in a full origin, which [must get out by its `ttl`](1288-full-origin-stops-the-ttl.md). They do so too once all that ran beside it have restarted, since that is how a job shrinks. [A later rule](../who-a-ttl-waits-for.md) narrows that to restarts within 45 seconds. A trainer that hangs goes on reporting. The clock runs for up to 15 seconds after a death, and while group 0 has no leader.

**Tests.** `test_only_the_rows_of_a_mirror_that_died_beside_another_are_kept` also has a closed mirror and a renamed job. It was seen to fail with a clock that does not stop. `TestADeadMirrorIsMissedAfterARestartAndAFullOriginDoesNotWaitForIt` was seen to fail with a full origin that waits.
By hand, one of two trainer processes got SIGKILL under a `ttl` of 8 s. Hosts had all its 500 rows 16 s later, after each origin node had been killed, after a cold start, and 14 s after its return. By then the idle ids had expired.
