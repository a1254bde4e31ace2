# Some salvages have no right `--doubtful`, and two can be imported in the wrong order

**Fixed.** The last case, a row that the origin lacks once it has dropped a tombstone, is now [refused](../salvage-only-on-proof.md).

**Found by.** A model that read the documents and the journal.

**How it showed.** The import stopped and asked, but no answer was right for every row.

| case | `merge` | `take` |
|---|---|---|
| 1. The group was written to between the fork and an override. | left out every row that the group had | overwrote its newer rows |
| 2. The survivor had writes that nobody acknowledged, and a trainer has run since. | kept those writes | undid the training |
| 3. A first salvage was imported, a trainer ran, and then a newer copy turned up. | kept the first salvage's older rows | undid the training |
| 4. An older salvage followed a newer one. | brought deleted rows back | did that, and went back in value |
| 5. After two salvages a trainer had added rows. | `--unknown delete` deleted them | the same |

**Cause.** An override gave all rows one version, a row does not say who wrote it, and the delete of a row that the origin never had left no trace.

**Fix.**

1. The store always kept the version that a row was written at. An image now saves that, and one floor for each table, where it saved the raised version.
2. `--doubtful rebase` takes all but what a writer has changed since the group's first restart or override after the fork. Term ids show both, so no clock is compared.
3. The group records which spans of versions salvages took (`ledger/salvages.go`). That also settles case 5.
4. It records each imported salvage's terms, and its frontier for each table. A state of the same history at or below that frontier is outdated. Above it, the newer salvage has a tombstone, and `redelete` now publishes that even where the origin has no row.

The import still asks whenever it did before, and `take` still takes all. The records only sharpen the choices, unlike [the earlier ones](late-salvage.md), which published unasked.

**Tests.** `TestALateSalvageReplacesAnEarlierOnesRowsAndNoneOfATrainers` and `TestAnOlderSalvageBringsBackNoRowOfATableThatANewerCopyHadDropped` on real processes, and ledger's `salvages_test.go`. Cases 1, 2 and 5 were run only in the ledger's rig.

**Cost.** An image has 24 bytes more for each table after an override, up to 200 kB of spans, and 40 bytes for each table of the last eight salvages. An import makes one more call for each table and group.
What an earlier version saved or imported is judged as coarsely as before.

**What was not built.**

- Saving the hidden versions beside the rows, as 8be687e0 did, costs 16 bytes a row and a second scan. Saving them in place of the raised ones costs nothing.
- Changing `take` to spare a writer's rows needs no new choice. But an export that was imported after the override is a writer's too, and would have stood in silence.
- Changing `merge` to replace another salvage's rows is wrong when the two are of regions with different backlogs, and nothing proves that one salvage has read all of another's folders.

**Keeping tombstones.** That [no record of bounded size](late-salvage.md) holds every delete is no reason to give up at the first. After an override, an origin node now keeps a partition's tombstones until they are a sixteenth of its rows, and takes that much more memory. `TestALateSalvageIsJudgedExactlyWhileFewRowsHaveBeenDeleted` shows it in the ledger's rig only.

**What that left.** More deletes than that, or one on a resumed backup two bounds before the loss is seen. A log of deleted ids on the origin's disks would cover far more. It would have to travel with snapshots and moves, and there was no time for it. `TestAMergeAddsARowThoughTheGroupHasForgottenTheDeleteOfAnother` was expected to fail. `TestNoRowThatTheGroupLacksIsDecidedOnceItHasForgottenADelete` replaces it.
