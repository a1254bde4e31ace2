# A check of the checkers and tests that changed with receipts and resumes

A model that had made none of these changes read each. It ran only unit tests, and planted answers in the records of the lab and the audit.

## Looser than before

- **The lab, if a resume comes before a rollback's rows are read back.** It leaves their versions open until a host shows them. After a resume hosts show only the raised version, so that may never happen.
  A planted host served the bad value 31 minutes later, after another had shown the restored one, and no promise counted as broken. With the rollback's version known, the same answer breaks `fresh`. The bad value under the resume's version passes `published` too.
  Only the last comparison, `IsLast`, still catches either. Reading the stored versions with `List` would end this.
- **The audit's `mayBeRaised`** is stricter than the code that [710](bugs/710-audit-excuses-old-values-after-a-resume.md) replaced, but does not know which version a resume gave. Two plants pass.
  One row is shown under two versions of one era, if the higher is seen first. And a row is shown in the fifth era after one resume, which the lab does refuse.
- **`audit/lifecycle`,** after the import of an export with an empty table, now allows a rollback or import to ask where it had to succeed. That follows [732](bugs/732-empty-export-gives-a-receipt.md), whose own test demands the exact state.

## As strict, with less covered

- **The audit's sweeps and scans** get the answers that they got before switches had a lease. But they no longer call without a revision, so they check neither the lease nor that such a caller is served a live release.
- **`TestARescueEndsTheImportThatTheBackupCaughtRunning`** asserts the same. Its wait avoids the moment between the last row and the receipt, in which `reopen` refuses a whole salvage.
- **The mirror's tests on a GPU** assert the same, but no longer attach to an origin that has rows.

## As strict

The two tests that now complete `base` first, the three that expect the failure of [734](bugs/734-restore-of-a-part-succeeds.md), and the two of compiled rankers.
`torchrec_accepted.py` must still get the trainer's scores within the same 60 s. It passes over only the refusal of other options, as it did over old scores.

## Why two tests on a GPU failed with a shared cluster

This is by reading, and no run has confirmed it. `attach` returns once the origin has been surveyed, and the first round waits until the tables have been opened, which takes about a tenth of a second.
A test of 20 or 23 updates has ended by then. The round takes only each row's newest copy, finds that the origin has those weights from the case before, and publishes no row of `users`. The test requires a last batch.
Two tests are that short and have a second case with the same end. The origin had the right rows, so the mirror was not at fault.

## The late fixes

Reading those of 700, 701, 703, 711 to 713 and 730 to 734 showed no lost row and no wrong answer. Leaving tags out of a checkpoint is [740](bugs/740-short-checkpoint-hides-a-loss.md).

A stand-in's wait for a first load has no test of its own, and goes by the words of the host's refusal. A reader waits only for the first such load of its life.
A `Ranker` checks its towers' bound as a call begins, so that wait can take a call up to 10 s past the bound, as a slow lookup can.

## What was done about it

The change to `lab/traffic/rollback.go` was taken back, since it was looser. So the lab is as strict as before, and reports false `published` violations if a resume comes between a rollback and its reading of the versions. Reading those with `List` is the fix, and is not built. `chaos` has no passing run on this code.

The audit's `together` was played again after its sweeps began to send a revision, and held on seeds 710710 and 710711. After the fixes of 700 and 703, `replace` and `restore-host` held on seed 231795, and `restore`, `restore-host`, `override` and `override-merge` on 710710.

The audit now refuses both plants. Each resume since an acknowledged write adds at most one era to it. And once all answers are known, a version that only a resume explains must still be the row's first of its era.
`TestALossOrAStepBackwardIsCaughtAfterAResume` has three more plants, which passed the checker before. A write with no answer may still be shown under any version, as it always could.

`audit/lifecycle` no longer leaves it open whether going back to a dropped table with no receipt asks. It must be refused if it would delete items, and otherwise succeed as for a whole table.
The import of an empty table leaves a receipt that the table had, and gives none. Only if a table has been dropped, and its release is open or unsure at that import, does the model not know which holds.
It held on the usual seed, and on seeds 1 and 2 of four rounds that had only drops, training, imports, exports, rollbacks and rescues, the second with killed trainers. Those met the new refusal for a rollback, and that for an import.
