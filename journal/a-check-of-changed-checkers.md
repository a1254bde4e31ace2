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

The change to `lab/traffic/rollback.go` was taken back, since it was looser. The lab then reported false `published` violations again if a resume came between a rollback and its reading of the versions, until [it read them with `List`](#the-lab-lists-a-rollbacks-versions).

The audit's `together` was played again after its sweeps began to send a revision, and held on seeds 710710 and 710711. After the fixes of 700 and 703, `replace` and `restore-host` held on seed 231795, and `restore`, `restore-host`, `override` and `override-merge` on 710710.

## The lab lists a rollback's versions

That the 499,005 violations of [`chaos`](tries-against-receipts.md#chaos) were the lab's own had only been reasoned, so they could still have been wrong answers.

The lab now takes a rollback's versions from `List`, which gives those that are stored. The record's rules are unchanged, and two things are stricter.
The origin's lookups must agree with its list, in which rows exist and in their versions, unless a resume has raised those. And the bound of a restored row runs from the end of the command, where it ran from the lab's reading of the row.

`TestARollbackIsJudgedByItsOwnVersionsAfterAResume` plants the two answers that the looser change let pass, and a list that lacks rows. Each is caught. Given the versions that lookups show, its honest case breaks `published`, as `chaos` did.

All these runs had the same `freshet` program, of `ef9f990e`, and seed 1, and shared eight cores with other tests.

| run | lab | the resume came | violations |
|---|---|---|---|
| `chaos --size 32MB`, without faults of clocks, like the run that failed | new | at 1h9m, after all four rollbacks | 0, in 190 faults and 35.5 million rows checked |
| a cold start 10 s into a rollback | new | within the command, and raised none of its rows | 0 |
| a cold start 40 s after a rollback began | new | after the lab had read the rows | 0 |
| `resume-in-rollback` | **old** | between the command and the reading | **264,896**, all of `published` |
| `resume-in-rollback` | new | there too, and raised all 3,814 rows | 0 |

So the pass of `chaos` does not test the fix. The seed fixes the faults, but a rollback waits for the trainer, and the third began at 36m where it had begun at 58m.
Timing a cold start by the clock missed twice, since the lab reads the rows back at once. `resume-in-rollback` holds that reading up, by dropping the origin's large packets to the lab.
There the old lab fails in the way that `chaos` did, and the new one judges the same kind of answers and finds them right. The failed run's own answers were not kept, so they could not be judged again.

The scenario then came to empty two relays in place of one, so that it suits both layouts. It passed so on `bafdec98`, with the same rows raised.

A restored delete is as before: neither a lookup nor `List` tells its version, so the lab demands its freshness only in the last comparison.

## The audit is strict again

The audit now refuses both plants. Each resume since an acknowledged write adds at most one era to it. And once all answers are known, a version that only a resume explains must still be the row's first of its era.
`TestALossOrAStepBackwardIsCaughtAfterAResume` has three more plants, which passed the checker before. A write with no answer may still be shown under any version, as it always could.

`audit/lifecycle` no longer leaves it open whether going back to a dropped table with no receipt asks. It must be refused if it would delete items, and otherwise succeed as for a whole table.
The import of an empty table leaves a receipt that the table had, and gives none. Only if a table has been dropped, and its release is open or unsure at that import, does the model not know which holds.
It held on the usual seed, and on seeds 1 and 2 of four rounds that had only drops, training, imports, exports, rollbacks and rescues, the second with killed trainers. Those met the new refusal for a rollback, and that for an import.

## Removed tests that no other entry names

| test | what became of it |
|---|---|
| `TestAFillingLastsUntilItsTablesAreFilled` | It tested the record of fillings, which [receipts](receipts.md) replaced. Their tests cover an import that is open or was killed. |
| `TestAHostThatIsCutOffBetweenTwoCompletionsHoldsASwitchBackWithNoBound`, `TestARestartedRelayHoldsARefilledReleaseBackForTheHostsOfItsLastRun` | They tested a deleted mechanism; see [switches](switches.md). |
| `TestALargeNodeSavesInEveryOtherRoundAndCutsItsLogInEach` | It is now `TestALargeNodeSavesInOnlySomeRoundsAndStillCutsItsLog`. |
| `test_a_refresh_finds_a_list_of_old_weights_that_a_global_gets` | The call raises now, and not the refresh: `test_a_list_of_old_weights_that_a_global_gets_raises`. |
| `test_centrings_that_cancel_out_are_no_noise` | It tested the guess at noise, which [is gone](undeclared-edits.md). |

## A test of the search that failed by chance

`TestASmallBurstMultipliesTheRateThatTheSearchSet` failed once in CI, when both of its trials were "not sustained" at under 64 rows a second. Publishes took 28 ms at the median and 181 at the 99th percentile, where 1,000 are allowed.
A trial counts what was served within it, and this one lasts a second. One trainer's step is an eighth of that, so an answer that crosses the end fails it. That cause is worked out, and was not traced.

Counting by when a write was due would end the accident, but would pass a system that is 10% overloaded. So the search's rule stays, and the test's search lasts 24 s in place of 12.
Its upper limit on the rate, which says only how far the search can double, is 16 times as high for the four more trials. The checks of the burst are unchanged.
