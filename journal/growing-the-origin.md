# Moving a seat between healthy nodes

## The problem

Three nodes that were added to a running origin held nothing, and status said that all was well. `replace` refused a live node. Stopping one
to replace it left its groups on two copies for as long as the copy took, which is tens of minutes at 3 TB, and the new node led nothing.

## How a seat moves

| option | copies meanwhile | against it |
|---|---|---|
| Remove, then add, as `replace` does | 2 | Any second fault stops the group, for the whole copy. |
| Add a learner, make it a fourth voter, remove the old one; or joint consensus | 3, then 4 | Rejoining, cold starts and the comparison of rows were all reasoned and simulated for three voters. Not built. |
| **A spare seat that never votes; swap; promote** | 3, then 4 | For two commits the group has two voters. |

The spare seat is a fourth element of `membership.Seats`. So every loop that asks who is up, who needs a round of digests or who may claim
a seat covers it unchanged, and a stored membership with three seats still decodes.

**What the two commits cost.** If one of the two voters dies just then, the group waits for it. If its disk is lost too, the group needs an override.
Every acknowledged row is on the other voter. Four voters would close that window, and are the thing to build if it is ever hit.

The first version swapped at a tick, if the other voter had answered within a second. That made the window a second long in effect, since a voter that had just died still passed.
The leader now swaps only in the call that receives that voter's heartbeat.

## What the simulation found

`TestMovesAmongFaults` changes its target about every 5 s, among all the faults of `TestFaults`. Of its first 300 seeds, with 1,642 joins, two ended stuck. Neither lost a row.

| seed | what happened | fix |
|---|---|---|
| 292 | A voter came back on an old disk, and answered a heartbeat. Raft's record of its progress still stood, so the leader swapped. Then the voter found its loss, and left the group with one. | The staying voter must say itself that it is warm, which takes a confirmation in this run. |
| 278 | One voter never became checked again after a cold start. The likely cause is that the incoming member and the other voter kept passing on different runs of the third, each of which looked like news. | An incoming member passes on no restart. |

With both fixes, seeds 250 to 599 pass.

## What reading found

- **Cold starts.** A learner that had caught up vouched for the log. With three seats that is sound. With four, it and one voter could vouch for two others that had gone back to a backup. An incoming member now has only hearsay.
- A founder that left a group stayed checked for ever, and would have brought that back with it. A node without a seat now forgets.
- **Budgets.** A new leader leaves half a second's room for each node that led in the last 10 s, and counted at most two. With moves there can be more.
  Counting up to all nodes would stop a link for 11 s in a cluster of 24. So a swap waits while more than one other node has lately led, and the count is at most three.
  A new member overcounts for its first 10 s, so the second move of a tiny group can wait that long.
- **Disks.** A member that was given up left its checkpoint behind, since the next one replaced it. A node without a seat now deletes it.
- **Bases** needed nothing. A snapshot already has each region's backlog, and `Warm` already says when they are complete.

## Who leads

A leader has only its groups' share of each link, so in a mesh the relays' routes must load each leader's shares evenly. They assumed that node `group % nodes` leads.

| option | groups that change leader, from 24 nodes to 25 | against it |
|---|---|---|
| Keep `group % nodes` true | about 72 of 96, most with a copy | A quarter of the data moves for 4% more nodes. |
| Record the leaders in the catalog | 3 | A new revision and new routes for each move, and one more thing for a restore to lose. |
| Balance each group by itself | 3 | With 2 partitions a group and 4 regions, it cannot be done. |
| **Bundles that depend only on the two counts** | 3 | Draining a node other than the last dissolves one bundle and hands over another. |

With 96 groups founded on 24 nodes:

| to | copies | the least possible | most groups that two nodes share |
|---|---|---|---|
| 24 | 0 | 0 | 2. On neighbours, as before, it was 8 |
| 25 | 11 | 11 | 2 |
| 48 | 144 | 144 | 1 |
| 23 | 15 | 12 | 3 |

The first scattering gave a leader's groups the followers at distances 1 and 2, 3 and 4, and so on. The two followers were then always neighbours, and shared 5 groups.

The command keeps no state. It plans from where the groups are, and an even placement plans to itself, so running it again is the same as going on.
`drain` gives nothing to an empty node unless `--with` names it. Otherwise a second drain would refill the node of the first.

## Runs

These are all the runs of `freshet-lab run grow --regions 2 --shards 1 --speed 15`, on four cores. No lookup failed in any, and no promise was broken.

| size | cores busy | failed publishes | longest publish | longer change | extra bytes, of the model | |
|---|---|---|---|---|---|---|
| 32 MB | 80% | 0 | 1.6 s | 29 s | 4.4% | passed |
| 64 MB | 84% | 1 | 2.8 s | 40 s | -2.0% | void |
| 64 MB, shortened | 67% | 1 | 1.2 s | 25 s | -0.3% | failed |
| 64 MB, at b2c1e2d7 | 68% | 0 | 1.3 s | 25 s | -0.5% | passed |

The third run was made to find the failure, and recorded its error. It was the last call of the run, which the lab itself cancels. The figure now leaves such calls out, and still counts timeouts.
The second run's error was not recorded.

Extra bytes only bound the rows that cross twice, since a pause also merges changes. In the last run mean staleness rose from 21 s to 42, and was back at 30 after ten model minutes. The warm-up had not quite ended.

`chaos --size 16MB --regions 2 --shards 1 --measure 35m --warm-up 2m` added a node and drained it among the faults, in at most 25 s, with no wrong answer and no member missing.
The run failed all the same: with the usual rate of faults on only nine nodes, 38% of lookups were served, and hosts were not ready when it ended.
cb719857, with the same faults and no growth, failed alike, at 32%. Chaos at its full size has not been run with growth.

## Tests that changed

`TestAnOverrideGoesOnFromWhicheverHistoryTheOperatorNames` told the histories apart by the value of the first row written. Three writes in ten overwrite an earlier row,
so it failed on 7 of the first 12 seeds before any of this work, and passed on its own seed by luck. It now takes the first row that was not written again.
