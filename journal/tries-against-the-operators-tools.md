# Tries against the operator's tools, and an upgrade from `4783cbfe`

A model that had written none of it ran the real programs of `c18d1f92`, on three busy cores. It found no lost row and no wrong answer. The loads were small: at most 100,000 rows a table, and a few thousand changes a second.

## The upgrade

The cluster of `4783cbfe` had two regions, two models, a history and contested rows. It had a retired, a live, a ready and a loading release. It was upgraded by [the manual's steps](../docs/upgrade.md#upgrade-when-a-protocol-has-changed) twice, once after its origin and one region had been killed.

- Every row and tower was the same on each node. So were the rows of an export, and of one with `--at` from before the upgrade.
- A rollback to before the upgrade, an import of the old export, and a rescue from the backup of step 2 each gave the right rows.
- That version's README programs ran with the old library and with the new: PyTorch's, and Go's under the old certificates. An old `Ranker` that ran throughout raised no error.
- A trainer with fresh random weights was refused after the upgrade, by either library, and after a rollback across it.

In another run, 18 writers contended for the rows of an exact, a rounded and an expiring table, and were paused at random, on both versions. Eight salvages of killed nodes' folders, four exports with `--at` and four rollbacks were all right. We did not count how many publishes had yielded or taken a ticket.

## Commands under load and faults

A checker read a sample of up to 10,000 rows a table from each host and serving relay. Each row had to be whole, published, within the bound, and no older than in that node's last answer. After a rollback, an import or a rescue, the origin had to match the record.
Nodes were paused, slowed, stopped and killed, and hosts got cards of 0.5 to 4 Mbit/s. In one run, relays and hosts also came back on old folders, and relays on empty ones.

Eight runs had 749 faults and 6,868 answers, and broke no promise:

| command | times | also |
|---|---|---|
| `rollback` | 14 | eight with versions of 6 MB, which are read in parts |
| `export --at`, `export`, `import` | 15, 3, 8 | some imports were killed and run again |
| backup by hard links | 14 | checksums of those of four runs were unchanged at the end |
| restore and rescue | 10 | four in a mesh with full links, where the regions lacked some of the backup's rows |
| restore and `reopen` with no salvage | 9 | |
| `resume` | 21 | |
| changes of shards, and of a relay | 5, 1 | |
| upgrade | 1 | with the old client library |

Five more runs ended early through the script's own mistakes. One had emptied all three disks of a group in turn, and so had no history. Two gave one salvage the folders of two losses. One wrote a file that was rightly refused, and one misread an answer.

## Other tries

- **Random histories of tables, models, releases, drops, rollbacks and relays,** each followed by a loss. In 28 of 32, every region then served the same release and rows as before: 18 rescues from a backup, six new clusters, and four losses of two disks. Ten of those began on `4783cbfe`.
  The other four stopped at a refusal that was right, and that the script did not handle.
- **Each of 14 commands while one node was paused,** for each origin node, a relay and a host. With a paused origin node most took 2 to 7 s longer, and a rollback of 40 MB took 16 to 23 s in place of 2.4.
- **A restore from before a change of the origin's nodes,** with the newer nodes empty, surviving, or gone after they had replaced all three.
- **A region that was removed, missed a restore and two retirements, and was added again.** The cluster was then moved with `--adopt`, and restored as a drill.
- **Rollbacks** over a retired table and over expired rows. One over a time with `history: off` was refused.
- **A tower that a mirror was publishing.** A new `Ranker` loaded it after each of five rollbacks, eleven imports of exports, and a restore.
- **An origin node whose card left it about 20 to 30 s behind.** Restarting the other two in turn, or draining it, failed no publish, and none took over 0.6 s.

## Leads

- **One `set-aside-N` folder can mix two losses.** A relay that was restarted just after `reopen` wrote half its partitions to a new `set-aside-1`. Nobody deleted that, and at the next restore it added the other half there, and used `set-aside-2` for the rest. `salvage` refuses the mixed folder beside the others, and takes it alone. We saw this once, and did not import it. It became [bug 1930](bugs/1930-a-folder-mixes-two-losses.md).
- **Origin nodes pass `/readyz` during a cold start.** An operator who then adds a relay or removes a region needs `freshet resume`. For a removed region, the message still says to start or connect its relays.
- A node that is 30 s behind also passes `/readyz`. We did not keep a sound member down for long beside it, as a slow backup would.
- No host's card was fast enough for the path of [bug 1790](bugs/1790-four-rounds-crowd-each-other-out.md). We did not try the triggers of bugs 1771, 1772, 1791, 1800 and 1810, slow or full disks, or S3.
