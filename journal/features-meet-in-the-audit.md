# Features meet in the audit, one step at a time

**Problem.** The audit's scenarios mostly play one feature each, and it found none of bugs 101 to 117. Those lie where exports, imports and rescues meet releases and a second model, and most need no fault.

## Options

| option | outcome |
|---|---|
| Teach the record's checkers about more models and releases, and run all operations at once | Not built. An import, a rollback or a rescue is in the record as a write with no answer, or as a time in which rows may be lost. When they overlap, nearly any state is allowed. |
| Take one step at a time, and keep each row's exact state | Chosen. Every row has one right value after each step, and a seed fixes the steps, so CI can play it too. It cannot find races between two commands, which `together` and `snapshots` look for. |

The steps and comparisons are in one package, `audit/lifecycle`. The audit plays it on two further models, while its usual writers and checkers work on `base`. The end-to-end twin plays it on `base` and `ads`.

Two things keep the state exact. The table with a `ttl` is trained only in the step `expire`, so its clock stands still otherwise. And a rescue first waits until each region's frontier has passed the last step, since no lookup shows whether a loading release has crossed.

## Planted bugs

Each was built into the program, and the twin was played on seed 12.

| mutant | the failure |
|---|---|
| `going-back-keeps-later-rows` | wrong at the origin |
| `export-of-the-past-lacks-unchanged-rows` | wrong in an export |
| `redelete-only-counts` | wrong at a host, during the rescue |
| `model-is-read-from-base-copies` | wrong at a host |
| `retired-release-has-no-rows` | served, though retired or aborted |
| `release-is-served-while-it-loads` | served though not complete |
| `host-gives-missing-row-no-version` | backward |
| `model-reader-follows-another-model` | wrong release |
| `going-back-cuts-a-complete-release`, `reopen-asks-for-no-salvage` | not refused |
| `expiry-takes-a-quarter-of-the-ttl` | expired early |
| `expiry-deletes-nothing` | not expired |
| `release-is-served-before-it-has-arrived` | **none.** On the twin's wide link, the rows arrive before the completion. The mutant keeps its own test. |

## What it found

- [Bug 501](bugs/501-retired-release-stops-a-rescue.md).
- An import refuses an export that has rows of a release which was since retired. The manual did not list that.
- A false alarm of `durable` and `absent`, in a run with two rescues (seed 2, two rounds). A write with no answer reached a region just before the second restore. The checker took its version, which was of the first override's era, for one that the second had raised, and so for safe. The salvage did bring the row back. `TestAWriteWithNoAnswerMayBeLostInASecondRestore` has the case.

## Not covered

Rescues with rows in doubt, with a region that is behind or away, or into a new cluster. Interrupted commands. Releases that are live in only some regions, and rounded tables. A rescue while a table is retired, or a rollback has stopped the writers.
