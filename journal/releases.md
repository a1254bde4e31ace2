# Releases

## The problem

A team retrains from scratch every few weeks. Importing the new run over the old one mixed the two in 86 of 175 lookups. Putting it in new tables took an edit of every file,
a deployment of the rankers and a hand-paced import, and a mirror on those tables made the live table refuse for the equal of 21 minutes.

## Where a release's rows live

| option | for | against |
|---|---|---|
| Copies of its own, on the same groups ([the id exists](a-copys-id.md)) | Its own frontier, so no backlog of one release can age another. The origin takes an import at full speed, and each region loads at its own pace. | Offers, notes, images, digests, claims, doubts, quarantines and salvages all assume one copy of a partition. The mux needs classes. Each entry advances every copy. |
| A sub-cluster | Isolation. | Founding, seals and overrides for each, and a log above them for the switch. |
| **Tables of its own, in the same copies, filled through [the pacer](pacing-bulk-work.md)** | The ledger, feeds, checkpoints and rescues do not change, so the four promises hold as they did. Nothing is added to a row's path. | One frontier and one bound for all releases. An import runs for as long as the slowest link takes. |

Only the last was built. It became possible once loads were paced: the reason for a frontier of its own had been that a loading release ages the live one.

## The rest of the design

- **Names.** `items@v2`, and bare names for `base`. A slash would not do in an export's file names, nor a dot in a tensor's.
- **Complete is a command.** Neither the origin nor one import can know that there are no more files or ranks. It records each group's version, and a host answers from the release only once its frontiers have passed those.
  A time would have needed a clock, and a relay's word would not have covered a host that lags.
- **A retired release refuses.** A dropped table answers "not found", which a ranker takes for zeros. The catalog travels ahead of the drop, so a host looks at it again after it has read the rows.
- **A reader never changes release.** Following the switch at each lookup would mix a request's calls, and a tower that is loaded once a minute with the new embeddings. So an unchanged ranker switches at its next start, and others call `live()`.
  The price is that retiring a release would fail such rankers, so hosts report which releases are read, and the command refuses.
- **A release that is live nowhere takes only paced rows.** Refusing them only once a region is late was considered, but the age shows an overload minutes after it is too late.
  So the old trainer gets errors after a switch, unless it is a mirror, which goes over to asking for room.
- **A change is a compare-and-swap** of group 0's catalog, and returns once every group has logged it. A restored origin takes the later state and the later switch back from the regions.
- **Memory.** Each node reports its spare memory over its share of the partitions. Loading pauses when that is used up. Aborting by itself was rejected: another process's memory could then delete hours of work.

## Old disks

A running reader goes by revisions, but a new one believed relays that had restarted on old disks behind a cut, and stayed on the old release for life.

| option | outcome |
|---|---|
| Use the doubt about the cluster id | Rejected. It ends at a greeting, before any catalog has arrived. |
| Such a relay does not answer | Rejected. Rankers could not start while hosts still serve, even in a cluster with one release. |
| Hosts refuse the old release | Rejected. Readers that began before the switch, and canaries, rightly read it. |
| **The relay says `releases_unconfirmed` until one copy has caught up since its start** | The reader asks up to 8 ready hosts, or waits. While any relay is confirmed it makes no further call. |

Any host can make up a revision, so its word yields to the first confirmed relay. The tables are kept with the newest word too: before, relays on disks from before a release took its tables from running readers.

Disks from before the first release, with no ready host listed, look just like a cluster that has never had one, whose readers must start at once.
A reader could choose its release at its first answer instead, but `Release` could then change, after a model has been built on its shapes.
So it starts on `base`, remembers that this was a presumption, and refuses for good if the first confirmed answer names another release. It costs one comparison a lookup.

## Salvages, exports and restores

- A salvage needed `--release`, on the guess that few folders have a catalog. All have one but quarantined rows, and a relay's or host's lie within a folder that does. Rows with no name still stop it.
- It left out, in silence, a table that only the merged export had, because it took its tables from the folders. The export's own headers now give the shape.
- Importing a salvage failed for a release that is live nowhere: the refusal of unpaced writes also met rescues.
- A snapshot does not record the switches. Importing an old one is the way to roll rows back, and must not move regions. So the import warns of each release that it fills and nobody serves.
  It refuses `--release v2` for a snapshot that has both `items` and `items@v2`, which would go to one table.
- `reopen` without a salvage left a release live with no rows. It now refuses, on the evidence that `release complete` uses: some table of a complete release has no rows.
  The exact rule would record the Raft term beside each of the release's versions, and let hosts refuse a release whose terms their history lacks. That would also catch a backup from the middle of a load.
  It was rejected, since a salvage could not show in the history: a correct rescue would need one more command, and hosts would refuse while they took the restamped rows.
- `bulk` stood for "paced", but the documents tell users to set it on any load, for `precision: auto`. `paced` is now a field of its own. It is still the caller's word: a token would need each group to check with group 0.

`TestASalvageKeepsEveryRelease` replaces `TestASalvageHasTheRowsOfTheReleasesThatItIsToldOf`, and keeps its two checks for a folder whose catalog is gone.

## Several models

An A/B test can be two complete releases, read with `in_release`. But they share the bound, so an arm that overloads the link stops both.
A model with its own target, bound and readiness needs its own frontier, which is the first option above. Its copies would then hold that model's releases as tables,
so `CopyID` would name the model, and copies would come and go with models and not with every retraining. The commands, the catalog's records and the readers would stay as they are.
That is [how it was built](several-models.md).

## Releases in `chaos`

`chaos` now creates, fills, reads and retires releases throughout. It has no valid run yet. These had three cores, seed 1, and `--size 24MB --speed 8 --regions 2 --shards 1 --partitions 6 --warm-up 1m`.

| measured for | releases | outcome |
|---|---|---|
| 16m | yes | No violation, and one release was read. But the hosts were never all ready again, and the run was void, with cores 83% busy. |
| 30m | yes | The lab gave up after the fault at 24m44s, since nothing was acknowledged for a real minute. |
| 30m | no | The same, after the same fault. |

In the last two, built from 5b23f812, group 5 was in a cold start, waiting for relays that other faults had hit. So releases are not the cause. Whether it could have ended sooner is not known.
