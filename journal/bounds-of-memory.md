# What is remembered, for how long, and what happens beyond that

## The problem

[1217](bugs/1217-late-region-falls-back.md), [1221](bugs/1221-later-load-unserves-a-table.md), [1222](bugs/1222-three-ways-to-a-false-record.md) and [1230](bugs/1230-old-backup-leaves-tables-open.md) each took what had been forgotten for known.
Every test had run on a young cluster. The rule is now that each bound ends in the right result or in a clear refusal, and that daily work reaches no refusal.

## The bounds

The rows down to "removed relays" have changed. The others were read, and not tested again.

| what | bound | beyond it |
|---|---|---|
| a catalog's ancestors | 64 by name | The rest are known by their authors, for good. |
| terms that points may begin | 2,048 in as many hours, and it was 1,024 with two for each load | One point an hour gets a term, and proves the earlier ones of its era too. No salvage proves a load that ended after the last such point, so `reopen` leaves its tables open, or refuses. |
| points in a catalog | 64, or 8 with 256 groups | The later of two stands for both, which asks more of a rescue. A first load's point is kept for the length of the staleness bound. |
| such young points | 1,024, or 32,768 versions | The oldest is merged, and a host that lags may refuse its table until it has the next load's rows. |
| a table's earlier options | 4 sets | One more stands for the rest. If those scored differently, a rollback to that time is refused, and so is the import of its export into a table with options. |
| unfinished loads | 4 MiB | A further import is refused. |
| lost catalogs that a node keeps | 8 | The others are handed up again once those have been absorbed. |
| removed relays | none, and it was 1,024 in a region | A forgotten one would have been fed again. |
| tables | 10,000 at a time, and 40,000 ever | Those of retired releases make room. Otherwise the new release is refused. |
| a table's openings and closings | 16 | Earlier times count as having no receipt, so a rollback or an import asks before it deletes. |
| a history's terms | 4,096 | A copy that has missed more is not fed until an override. A point without a tag that is older than all of them counts as logged, which holds because any rescue since has judged it. |
| the terms in an export | 64 | `freshet salvage` refuses to join it with a folder that is further behind. A salvage [proves a point older than its history](bugs/1222-salvage-with-a-short-history.md) only by a later one. |
| the tags of versions | the newest 32,768, the last 48 seconds' up to 16 MiB, and those around each relay's silence | A point's tag is confirmed when its catalog is logged, and that is kept. A suspended relay whose tag is gone is not fed. A host's seal is judged only by its term and its run, **so after machines are restored with their memory a loss can go unseen**; see [1223](bugs/1223-pushed-out-tags-hide-a-loss.md). |
| runs of versions | 65,536, or 18 hours of a busy group | The same, by its term alone. |
| salvages | 8 | An earlier one proves nothing, so `reopen` asks for it again. |
| the versions that salvages took | 4,096 spans | Earlier rows count as perhaps salvaged, so the import leaves them in doubt. |
| the changes of a table's training run | 8 | At earlier times it counts as having had no run. |
| writers | 16,384 that have published, and 65,536 that have not | A forgotten one is refused until it is opened again. |
| a writer's publishes | 64 | The retry of an earlier one is refused. |
| times at which versions followed no clock | 16 spans | Older ones are joined, so more times are refused for a rollback. |
| eras that one override skips | 8 | It takes another override. |
| a node's `set-aside-N` folders | 8 | It follows no further override until there is room. |

## An old cluster

`TestAnOldClusterGoesBackToAnOldBackup` takes 70 loads in two models, with a release, a rollback and elections, before a backup and as many after it. It then rescues the origin, and goes back to an export of the backup's age.
It met one refusal: a rollback over eight loads of a table passes the 16 openings and closings, and asks for `--force` if it would delete rows. A table that is loaded every minute reaches that in daily work. The test plays no upgrade.

## Ancestors: the options

Nothing can tell an old ancestor from an old fork unless something of each is kept.

| option | outcome |
|---|---|
| Keep every stamp | At 28 bytes each and two for a load, every catalog would have 5.6 MB after 100,000 loads. Not built. |
| Take an old catalog for a fork | A host that was off for 33 loads would hand back an ancestor, and the origin would open its tables. Not built. |
| Keep the range of revisions of each unbroken run | A proposal that loses a race breaks the run, so a list of them would grow with the load. Not built. |
| **Keep each author's newest revision** | Chosen. It is a vector clock, and takes 34 bytes for each process that has ever recorded a catalog. |

An author is one process, until it is overridden or finds that it was frozen. The 64 names still decide for recent catalogs. I first meant to drop them, but two edits that race have one author, and the later would then seem to include the earlier.

Two cases remain in which an old fork passes for an ancestor, each after a region was cut off for more than 64 catalogs. The fork may have been [that old at the upgrade](bugs/1574-fork-from-before-the-upgrade.md) from an earlier version.
Or the origin's machines were restored with their memory, found no sign of it, and needed no override.
