# Tries against undoing deletes, moving groups and upgrading

A model that had written none of it ran the real programs of `102c2244` and `a8c5ec4b`, on three busy cores. The loads were small: at most 200,000 rows, or 205 MB.

## What it found

| bug | what | runs |
|---|---|---|
| 2042 | 90% of a model was deleted, and brought back 80 s later. Compaction then held the revived rows twice, and the kernel killed nodes. After an import of an export it killed all six, after plain publishes both relays and the host, and after a rollback one relay. | 3 of 3. None with new ids, or with a rollback after 30 s. |
| 2043 | A host that was down while those rows came back was killed at each start. That build already looked for compaction whenever the rows had grown. | 3 starts of 3. None with new ids. |
| [2041](bugs/2041-giving-up-a-mirror-deletes-held-rows.md) | Status hid held rows while a mirror was missing, and its remedy deleted them. | 2 of 2 |
| [2040](bugs/2040-a-node-changes-its-backup.md) | A node changed `reserved-room` in its hard-linked backup. | 3 of 3. Not with a plain copy. |

One guess at a fix of 2042 was wrong. Forcing a collection after every eight steps of compaction still got three nodes killed. Rows move in another order than they were allocated in, so the heap's spans probably stay in use until near the end.

## The upgrade from `4783cbfe`

The old cluster had certificates, two regions, two models, a history and contested rows. Its releases were live, ready, loading and aborted. It was upgraded by [the manual's steps](../docs/upgrade.md#upgrade-when-a-protocol-has-changed), once to each of the two commits.

- Every row and tower was the same at the origin and on each relay and host. So were an export, and one with `--at` from before the upgrade.
- The old README's PyTorch trainer and ranker ran with both libraries, and the scores were the trainer's. Its Go program ran with both too. The second run was stopped by its time limit after the trainers.
- In the first run, a rollback of each model to before the upgrade gave every row back.
- The script then demanded the same of an import of the old export, and failed. A smaller run showed one difference, which is meant: an import voids the mirror's record in a tower's row of tags.

The archive `4783cbfe-models` is a small cluster of that kind. `TestStoredModelsKeepTheirRowsReleasesAndHistory` opens it in 4 s. It failed when yielded rows were replayed as plain writes, and when an export of a past moment took newer rows.
Its `origin.history` is 15,000 days, so that the history outlasts its use. The test removes `clock-steps`, since another machine's boot clock says nothing about the archive's.
One shared check changed: `unpackStored` now demands five tables of `base`, where it demanded five in all.

## Commands at random

A trainer wrote and deleted rows of two models, and its record was the oracle. Five runs had 3 to 6 origin nodes. Two of them began on `4783cbfe` with a bound of 30 s, and were upgraded half way. Most commands ran while an origin node was killed, stopped or paused.

| command | times |
|---|---|
| `rollback`, `export --at`, `import` of an export | at least 8, 3 and 7 |
| one of those beside a `drain` | 9 |
| a command during which every origin node was killed | 5 |
| `rebalance` onto a new node, `drain`, `replace`, an emptied folder | 4, 7, 4, 6 |
| a backup by hard links, a restore and rescue, a salvage of stopped nodes | 12, 10, 4 |

No row was wrong or lost, and no publish failed. Five commands were refused since only one node had the history, each after several nodes had been drained. One run ended at an import of an old export that lacked `--others delete`, which the changelog asks for.

A dead mirror's rows outlasted four drains, four rebalances, a rolling restart and a crash of all origin nodes. Its table's clock gained 3 s in all.

## Leads

- Just after a mass delete, an import of the last export was refused for memory, though the rows had fitted before. The deleted rows had not been compacted yet, and the message said to delete rows. That was seen once.
- Compaction is looked for only every tenth of the target. So a full host stayed full for over 30 s after 90% of its rows had been deleted.
- Draining two of a group's members already leaves one node with its history. The manual warns only of draining all three.
- `tar` reports that a log file of a hard-linked backup has changed as it read it, if the restarted node deletes its own link meanwhile. The file's size and time were the same.
- The fixes of bugs 1925, 1926 and 1950 were only read. Those of 1955 and 1956 were not tried under a crowd or on a full node. Nor were S3, or full disks.
