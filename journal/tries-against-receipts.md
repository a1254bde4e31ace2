# Tries against receipts, and a record of the whole

A model that had not written [receipts](receipts.md) read them, and then tried them on real processes, on four busy cores.

## Finds

All came from reading. Random runs then found nothing more.
[730](bugs/730-mirror-without-rows-gives-a-receipt.md) and [732](bugs/732-empty-export-gives-a-receipt.md) have one cause: a load that brought no rows counted as all of the table.
[731](bugs/731-attach-elsewhere-keeps-a-table-refused.md), [733](bugs/733-import-goes-on-beside-a-later-attach.md) and [734](bugs/734-restore-of-a-part-succeeds.md) are fixed too. [735](bugs/735-other-future-proves-a-receipt.md) was fixed later, as was [766](bugs/766-fork-that-the-log-never-saw.md).
After a rescue, the advice to "import all of it again" did not close the table without `--others delete`. It now says so.

## What held

A script drew imports, killed imports, two ranks of which one or both finished, exports during imports, going back to exports, rollbacks, promotions, backups during imports, resumes and repeated rescues, in two models.
A node was killed every five seconds, and a trainer published plainly throughout. It gave no flag that excuses a missing receipt. Two runs of 150 s ended, one of them from folders and a backup of `cce6a6c3`. Five others stopped early, on mistakes of the script.

| promise | outcome |
|---|---|
| A host finds all of a table's rows or none, and never none after all | held |
| No host refuses a live table as being loaded once it has served it, but while that host restarts | held |
| A table that is called whole has every row, from one checkpoint | held |
| An unforced rollback leaves no mix | held |
| The upgrade gives the served tables receipts, and a whole salvage lets `reopen` go on | held |

`audit/lifecycle` passed with its usual seed, and with 7301 and 7302 under `-lifecycle-kills`.

A recorder of clients ran under 38 faults, beside releases, drops, drains and changes of relays, with 248,907 rows written and 10 million looked up. It had no breach of
published values, "not found", durability, order, fencing, never backward, freshness, expiry, scans, switches or the budget, and caught each false entry that was planted.
A second run added rollbacks, exports, imports and a rescue, with 557,864 rows written. No row or answer was wrong. One model's lookups were refused at its bound of 33 s, since the rescue took 29 s on overloaded cores.
It also reported a hang, which was the recorder's own `complete` of a retired release. Another recorder had racing writers, a dead leader, a loss of the origin's power, a pause and a cut: 1.3 million rows, and no breach.

## `chaos`

At 8 MB no host had been ready for 100 s when a run was stopped. Its links had 267 kbit/s, and the trainer was publishing its whole checkpoint after a refused rollback. Its logs show no cold start in the last 75 s.
That size was not played on `cce6a6c3`. At 32 MB, with one seed and no faults of clocks, both versions behave alike:

| model time | 14m | 21m | 28m | 32m | 35m |
|---|---|---|---|---|---|
| hosts ready of 24, `cce6a6c3` | 12 | 4 | 0 | 0 | 20 |
| with receipts | 14 | 8 | 0 | 0 | 17 |

The older run was stopped at 39m. The newer one ended with every host ready, but **failed**, with 499,005 violations of `published` and none of another kind.
The lab learns a rollback's versions by reading the origin. The operator resumed before that read, so it got the resume's version, and took each earlier answer under the rollback's own for unpublished.
The origin's values were right, and the violations came all at once. The lab now leaves such a row's version open until a host shows it, as it does for a restored delete.
Until then it demands no freshness of that row, which is less than it could: `List` gives the stored versions. That change was taken back, and [the lab now uses `List`](a-check-of-changed-checkers.md#the-lab-lists-a-rollbacks-versions).

## Tests that were changed

| test | why |
|---|---|
| `TestARescueEndsTheImportThatTheBackupCaughtRunning` | It failed once. It lost the origin when the region had the rows, but not yet the receipt's version, so `reopen` rightly refused. It now waits until a host serves the table. `TestNoRestorePointLiesInsideARescue` waits for the same reason. |
| `TestAPartialFirstReleaseIsNotWholeForBeingImportedBeforeTheOthersExist`, and the two of 734 | They require that the restore fails. |
| `audit/lifecycle` | See 732. |
