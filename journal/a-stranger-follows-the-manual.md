# A stranger follows the manual, and upgrades a cluster

A model that had not seen the code did the following from the documents alone, on one machine.

## The upgrade from `cce6a6c3` to `784fc254`

The cluster had 3 origin nodes, 6 relays and 3 plain hosts in two regions, one of them with two shards. It held two models, four releases with a tower each, 82,000 rows and four minutes of history. Its links were never full.
A trainer published and deleted rows, and recorded what it sent. The old Python client looked rows up in both regions throughout, with lasting readers, with a new reader every second, and with a `Ranker`.

| check | result |
|---|---|
| lookups during the upgrade and the rollbacks | None failed. |
| all 40,290 recorded lookups, of 1.3 million rows | No value had never been published, and no row was missing that had never been deleted. The slowest took 0.64 s. Versions were recorded, but not checked. |
| the last old export, against the trainer's record and against the first new export | Equal, bit for bit, with the towers. |
| `export --at` a time before the upgrade | Equal to the trainer's record, counting one batch that was acknowledged 22 ms after that time. |
| rollbacks of both models to that time | They needed `--force`, as the changelog says. Both regions then served exactly that export. |
| an import of an old export | The cluster was then equal to it. |

**After the upgrade, some lookups did fail.** Hosts refuse the old client's lookups of a release that is not live, after each import into that release or rollback of it, until the rows have arrived. Here that took about a second, and the new client was not refused.
That follows from [the rule for switches](switches.md), since the old client sends no `releases_revision`. But the changelog told only authors of their own clients, and the manual said that rankers could be upgraded at any time. Both now give the step.

## The guide and other procedures

These all worked: the guide's sections 1 and 3 to 5, on loopback; both kinds of backup; going back to an export; going on from copied folders, with a salvage; loading an export into a new cluster; a release; and replacing an origin node, under both its own name and a new one, and a relay.
The steps for systemd, the kernel and Prometheus were not run.

| stumble | mended |
|---|---|
| A dry run did not say that the rollback needed `--force`, and the refusal gave a false reason. | [Bug 1020](bugs/1020-dry-run-is-silent-about-force.md) |
| The new `freshet` cannot take the backup before an upgrade. | The step names the old one. |
| In the middle of an upgrade, status says that lookups fail, and asks for nodes to be started that are running. | The page says to expect that. |
| With an empty origin, importing an export with releases always fails at step 3, and asks for something that step 5 did not name. | Both steps say so. |
| The `release create` command that an import prints lacks `--config`. | The steps say to add it. |
| `export --at 1m` fails in a new cluster. | The step says so. |
| Status speaks of a "rescue", which the manual never used. | It is in the step and the glossary. |
| The guide's file silently dropped the `capacity` that `freshet plan` writes. | The guide says to keep it. |
