# A table is whole only on a receipt

## The problem

Nine bugs had one cause: the origin inferred that a table was whole. It had four lists of versions for each release (`Versions`, `Latest`, `Filled`, `Written`),
three loads that were no loads, a second record of "fillings" in group 0, five fields of `survived`, and the pacer's guess at a first load. `base` took other paths than a created release.
Each fix added one more inference, and testers found [529](bugs/529-rescue-leaves-an-import-open.md), [540](bugs/540-salvage-of-another-restore.md), [564](bugs/564-any-import-ends-a-void.md),
[568](bugs/568-rescue-loses-a-finished-rollback.md) and [569](bugs/569-partial-base-imported-first.md) between them. Worst, a paced first publish needed no fault at all: a `Ranker` scored the missing rows as zeros.

## The rule

Every load opens its tables in the catalog, and its end gives them a receipt. A receipt names a point: each group's version, and the id of the term that issued it.
A log or a salvage proves a point only if it has that version under that term. Whatever cannot be proved is open again. [docs/tables.md](../docs/tables.md#when-a-table-is-complete) has what users see.

## Options

None of the rejected ones was built. Each lost on paper, for the reason given.

| question | chosen | rejected |
|---|---|---|
| Where is the record? | In the catalog. Regions hand that back after a restore, and hosts get it ahead of the rows. | In group 0 alone, as for [494](bugs/494-export-of-a-moment-in-the-first-import.md). That is what lost the record in 529. The price of the catalog is that every `attach` and import makes two, so nearly every restore now meets a lost catalog. |
| What is a receipt? | A point in history. | Counts and digests of the rows, which training outdates within a second. |
| Who refuses a first load? | The host. | The `Ranker`, told by a relay. It would race with the lookup, a relay may be ahead of its host, and plain readers would stay exposed. |
| How do ranks end one load? | Each names its part of N, and group 0 keeps a bit for each. | A list of open writers. A fast rank would give the receipt before a slow one had begun, and a successor under another name could never close a dead writer's entry. It remains for callers that name no part. |
| How many catalogs? | Steps queue, and a turn makes at most one. 1,024 ranks made 2, in under 5 s with the cluster's start. | One for each step, which is 2,048. |
| A point for each table? | Tables refer to at most 64 shared points. The two closest in time are merged into the later. | A point has 42 bytes for each group, so with 48 groups 1,000 separate imports would fill a frame. Merging the *oldest* two would in time make hosts wait for recent rows before they served an old table. |
| When was a table whole? | Each group notes the catalog's transitions by its own versions. It logs an opening before the first row anyway. | A second kind of entry, which is what `Fillings` was. |
| What mends a lost import? | The same ids again, if it had left no other rows. Or anything that is all of the table. | Any import (564). Or any import that finds no other rows, which passes for the second half of a table whose first half is lost. |
| A second rescue | `reopen` adds a moment of its own to each point that only a salvage proved. | Issuing all receipts anew, after which no older backup would prove even the tables that it has whole. |
| The upgrade | A receipt with no point, for each table that has rows. An old completion is proved if an old program logged it. | A fresh point, for the same reason. |
| Plain publishes | They serve as before, but a rollback or import asks before it deletes their rows, until `release complete base`. | Not asking leaves 494 open for good: a half-loaded model and a growing one have the same log. Asking costs one command. It made 15 end-to-end tests, the lab and the audit add that command or a flag. |

A table has four points, since four readers need different ones: hosts the first load's, a rescue the last that a switch may have waited for, and also the very last, and rollbacks the last completion.
I first used one for both the rescue and rollbacks. Reading `audit/lifecycle` showed that a second rollback of a waiting release would then ask for `--force`, which it had not.

## What went wrong on the way

- The end of a rank that was not the last added a point, which was then dropped as unused, but after the catalog had been found changed. 1,024 ranks made 18 catalogs, not 2.
- A forced rollback into an open moment first left the table open. Every later rollback would then have needed `--force`, and the audit promotes `base` after such a rollback. `--force` is now the operator's word that those rows are whole.
- I assumed that an override fences any import. It does so only if the import publishes to that group again. One that had only unchanged rows left would have given a receipt for lost rows. A load now records the overrides that it began under.
- A salvage into a new cluster first got a receipt whatever it held, which is 569 by another road. Its files now carry the state from the folders' catalog.
- Seed 5 of `audit/lifecycle`, with killed trainers, hung in a `drain`. A retirement had emptied group 0's map of trainers, which a new member loaded as no map at all, so their digests differed.
- A receipt's point is a version with no row, so it reaches a region a moment after the last row. An origin that is lost within that moment leaves the table open, though the salvage has every row. One test met this once, and now waits for the relays.

## What is left

- A load that replaces a whole table ends every load that began before it, since nothing tells a killed one from a slow one. A trainer now [stops such an import](bugs/733-import-goes-on-beside-a-later-attach.md). So [does an import](bugs/775-whole-beside-a-slower-import.md).
- Files that are imported one after another each give a receipt. Nothing tells the origin that more will come.
- If a term has had two futures, as on machines that were rolled back with their memory, a salvage of the other future could prove a point of that term. Points now [carry tags](bugs/735-other-future-proves-a-receipt.md), and [begin terms of their own](bugs/766-fork-that-the-log-never-saw.md).

## Cost

A lookup reads two more maps for each table, and a third once the table has had a first load. That takes 55 ns a table in a call, with no allocation. A load's beginning and end each wait until every group has logged the catalog, which takes about a tenth of a second.

## Tests that were replaced or changed

| test | now |
|---|---|
| `TestAFirstImportLastsUntilItsTablesAreFilled` | `TestWhatMakesUpForAnInterruptedImport` and `TestAGroupKnowsWhenATableWasWhole`. An import of other rows no longer ends a killed one. |
| The five tests of `SurvivalOf` | The same names in `ledger/receipts_test.go`, on `Prove`. |
| `TestARescueEndsTheImportThatTheBackupCaughtRunning` | It passed on a half-filled table. `reopen` must now refuse, and succeed after the salvage. |
| `TestAClusterThatWasLoadedFromAnExportBesideAnImportCanBeRolledBack` | It needs `complete --force` first, or 569 would stand. |
| `TestAnExportOfAMomentInATrainersFirstLoadDeletesNothingUnasked`, `TestAnExportFromDuringAFirstImportDeletesNothingUnasked` | They publish plainly. They had let finished imports stand for a trainer's batches, and an import now gives a receipt. |
| `TestAnImportOfAnotherTableDoesNotMakeUpForAVoidRelease` | Its release now has the other table. |
| `TestASwitchBackWaitsForARollbackThatEndedWhileItsReleaseWasLiveEverywhere` | It no longer requires that a rescue asks for no proof, which was 568. |
| `audit/lifecycle` | A rollback or import may ask where a dropped table was filled by plain publishes alone. With `-lifecycle-kills` it also kills trainers, and requires the refusals. |

## The mirror's side

A mirror asks for its receipts once nothing unacknowledged is as old as `attach`, which `mirror.behind` knew already. It opens its tables only after `attach` has checked the run and the extra rows, whose refusals would otherwise leave them open.
Dense tables were at first refused during a first publish too. That broke both examples, which poll for the tower, and gained nothing, since one row is whole or not found.
`test_mirror_receipts.py` replaces `test_the_training_of_a_release_until_its_switch_is_no_first_publish`, which tested the deleted `filled_in`. Tests that look a new table up now first wait until hosts serve it.

## The TorchRec example

The example waits for its towers and then scores, so it failed once hosts refused embeddings in their first load. It was first edited to wait for those too, which left every program like it broken. Hiding a tower until the receipt would call a published row "not found" for hours, and holding it back in the mirror still races with the other ranks. So stand-ins now wait for up to 10 s after a reader's first such refusal (`first_loads.py`). The unchanged example is its test: it failed without the wait, and passes with it.
