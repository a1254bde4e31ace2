# A salvage decides a row only on proof

## The problem

`--doubtful merge` and `rebase` go by the version of the origin's row. Two bugs showed where a version does not say what they took it to say.

- [520](bugs/520-merge-undoes-an-import.md). An import, a mirror and a rollback leave alone the rows that they find right. The old version then read as "nobody wants this row", and the salvage replaced it.
- [113](bugs/113-no-right-choice-for-a-salvage.md). Once a tombstone is dropped, any row that a partition lacks may be the deleted one. Both choices left all such rows out, and exited with 0.

The first fix of 520 published the unchanged rows again, once after each cold start or override. That cost a whole model on the links after each loss of power, so a mirror guessed when it could skip it, and sometimes guessed wrong.
It also missed rows that an earlier salvage had written, and the rows that describe a tower.

## The rule

Each row in doubt has a verdict for a merge and one for a rebase: keep, take or unproven.

- **Keep** needs a version that did change the row: its own, its tombstone's or its table's drop. An upper bound is not enough. Another salvage that had the state and went on is proof too.
- **Take** needs that nobody has compared the table since the fork.
- Anything else is **unproven.** The row stays, the command fails, and `--unproven keep` or `take` decides those rows alone.

An import and a mirror call `NoteComparison`, which takes a version in each group's log. So does a rollback, which at first [relied on its stop](bugs/713-salvage-undoes-a-rollback-of-no-rows.md).
A salvage's rows are also renewed by their next write, as all rows are after an override. Otherwise a trainer's publish of the same bytes would leave no trace.

One case keeps a row without asking twice: a merge never makes a delete of a row that the origin may have changed. It counts it as in doubt.

## Options

| option | why not |
|---|---|
| Renew in every case, with no guess. | It is exact for rows that exist, and needs no choice. But each loss of power would cost a whole model, a mirror's changed rows would wait behind it, and it says nothing of a row that an import found rightly absent. |
| Take any opened writer for a comparison. | It needs no new call. But `rebase` exists for the case that a trainer has run, and would then decide nothing. |
| Go by the catalog's record of imports. | The regions hand the lost catalog back after an override, so the lost history's imports would put the salvage in doubt. A group's own log has only its own. |
| Note a comparison at every read. | An export would count, and the manual says to export before choosing. |
| Log only a term's first comparison of a table. | A fork can lie inside a term. The entry is 17 bytes for a mirror's megabyte of reads. |
| Write the unproven rows to a snapshot of their own. | The salvage's folder has them, and the command is safe to repeat, so a flag does the same with no new kind of file. |
| Keep all tombstones until the operator says so, or deleted ids on disk. | Either only moves the point at which the origin forgets; see below. The sixteenth that is kept after an override stays. |

## Why 113 ends in a refusal

Let the lost history have added rows A and B. In one world a trainer then adds and deletes A on the restored origin, and in the other B. Once the tombstone is dropped, the origin's rows, its records and the salvage are the same in both.
The right import adds B in one and A in the other. With n such rows the origin would need n bits, for a salvage that may never come, while ids churn for ever. So some limit must exist, and past it the origin can only know that it has forgotten, and say so.
The expected failure asked for the right answer just after the tombstone had been dropped. Its replacement asks for exact verdicts before that, and for no verdict on either row afterwards.

## Tests

| test | before the rule |
|---|---|
| `TestASalvageReplacesNoRowThatAnImportFoundRight` | `rebase` replaced 40 of the import's rows, added 100, and exited with 0. |
| `test_a_merge_replaces_no_row_that_a_mirror_found_right_on_a_backup` | `merge` replaced all 50 of the mirror's rows. |
| `TestASalvageAsksOfTheRowsThatTheOriginLacksOnceItHasDroppedTombstones` | Both choices left out 100 lost rows, and exited with 0. |

They replace `TestAnImportAfterAColdStartRenewsTheRowsThatItFindsRight` and `test_unchanged_rows_are_published_again_only_while_a_relay_may_be_ahead`, which tested the renewal itself. The ledger's `salvages_test.go` has the verdicts row by row.

## Cost

- Some merges that succeeded now ask once more. A comparison counts for its whole table, even if the import had few of its rows.
- `rollback --resume-writers` logs a stop too, so after it a merge asks although no row was compared.
- Two entries in each group for an import, and about 40 bytes of each image for every compared table.

## The audit

Since a resume began to raise versions, `restore-host` and `restore-relays` reported 1,567 and 746 breaches of `durable`. The checker took a backup's row under the resume's version for a write that was newer than the lost one which the merge brought back.
It now passes over such a fact, but only if no write has that version, the value is from before the lost write, and a resume came after that write. Both scenarios then held, on seed 1.
