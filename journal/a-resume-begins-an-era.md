# A resume begins an era

**Problem.** `freshet resume` changed no version. If the origin was on a backup and a region had lost its folders, its hosts served 100 of 100 rows at lower versions ([bug 128](bugs/128-resume-lets-a-host-go-backward.md)).
A true resume and a false one look the same, so whatever helps the false one must happen in both. Three smaller holes in the cold start were guesses of the same kind: that an empty log is a new cluster,
that a suspended relay has stayed away, and that an idle group may be on a backup from before seals.

**Rule.** A cold start ends only on every relay's word, or by an entry that begins an era. After that only a seal halts the group.

## How a resume raises versions

| option | outcome |
|---|---|
| Refuse resumes that cannot be checked | Built and dropped earlier. It is every resume that is needed. |
| Stamp every row again, as an override does | A copy that is ahead would follow the stamp, and give up its rows where it now stops the group. Every region would compare all its rows. |
| A new era, and each row shown with its own last 16 digits in the frontier's era | The first trial, of about 40 lines. It passes 128's test, and keeps a version readable as the time of its publish. By reasoning it fails if one backup is resumed twice: the old rows come back in the same era as the lost ones, with earlier digits. Also a frontier can be just below an override, and so in an era that it has not passed. |
| Old rows shown at the frontier | It needs no record. But an unchanged row's version would move at every lookup, and rankers would load their towers again and again. Not built. |
| No era: the resume takes the wall clock's version | It uses up no eras, and any number of resumes may be lost. But it fails under one wrong clock, and no promise may rest on that. Not built. |
| **A new era, and old rows shown at the resume's own version** | Chosen. It holds under any clock if no era was lost, and under a right clock if one was. |

Stored rows keep their versions. Only the three exits to clients raise them: lookups, scans and the origin's `Read`. So nothing is compared or sent, and listings, exports, salvages, expiry and the undo log go on as before.
The raised version is true in the usual sense, since a copy uses it only once its frontier has passed it.

**Why a list.** A history keeps every resume's version, and not just the last. A host that has heard of a second resume, and has not reached it, must still show the first. Terms would not do: only 4,096 are kept.
On its way from a lost log to an override, a copy keeps the lost log's resumes too, or its old rows would fall for a moment.

## What took an era for an override

| place | now |
|---|---|
| A writer's epoch from an earlier era is fenced | It goes by the last override, so trainers go on. |
| `mayBeginRescue`, and status's `override_unfinished` | The same. |
| A rollback's steps end with a new era | Only an override ends them. |
| A restore point was put in the newest era | That would have restored nothing from before the resume, with no error. `History.EraAt` picks the era, and the origin tells an export the point. A resume's digits never fall, so the order of times holds across it. |
| A host set its rows aside on a drop from an era that its relay had not reached | It waits until the relay has, and then judges as usual. |
| A salvage refuses an export from a later era than its folders | Left as it is. An export does not record which kind began its era, and the refusal says what to do. |

Eras are finite. A resume takes one only if the group is waiting, and is refused from era 1,743 on, which leaves 100 to overrides.

**A wrong guess.** The export's test hung, and the undo log was suspected. The cause was that the history's stream dropped the new field.

## Every relay is awaited

A cold start did without suspended relays, on a proof that another relay had noted any return. An operator could waive that note, and a backup from before could then pass for current.
Waiting for all deletes the proof, its two-step recall, `canSpare`, the waiver, the warning `relay_unfed`, and the relays' reports of what they had saved.
Dropping only the waiver would have kept the exemption, but could leave the only living relay unfed until an override.

## Costs

- **One dead relay holds up every cold start,** until an operator resumes or removes it. That widens [bug 134](bugs/134-waits-again-after-a-resume.md).
- After a resume, a host's version no longer equals the publish's, and reads as the time of the resume. Every upgrade across a feed protocol has one.
- Going back to the newer folders after a false resume needs an override, once a region has been fed the new era. Its hosts have shown higher versions than those folders have.
- A lookup does one more comparison for each row. `BenchmarkLookup` of 1,000 rows took 471 to 586 µs with it, and 399 to 649 without, in four runs each on busy cores. That can show no cost this small.

`lastingResumes` stays, though the plan was to delete it. An entry that is replayed from a disk must end no later cold start, so the members still have to hear of the operator's word.

## Tests that were replaced

| test | by |
|---|---|
| `TestAnOriginPublishesAfterALossOfPowerWhileEachRegionLacksARelay`, `TestALossOfPowerDoesWithoutRelaysThatWereLongDead`, `TestALongDeadRelayIsNotAwaitedThoughTheOthersStoppedBeforeTheOrigin`, and the first step of the audit's `cold-starts` | They demanded the exemption. `TestAnOriginWaitsAfterALossOfPowerForRelaysThatWereLongDead` and `TestALossOfPowerWaitsEvenForRelaysThatWereLongDead` demand the wait, and the same recovery after a resume. |
| `TestASuspendedRelayIsFedOnlyOnceAnotherHasNotedItsReturn` | `TestABackupDoesNotPassForCurrentWhileItsSuspendedRelayIsAway` |
| `TestRelaysAreRecalledWhileAWitnessIsLeft` | Renamed `TestWhicheverRelayReturnsFirstIsFed`. |
| `TestNoRelayIsSuspendedForBeingTheLastToDialAfterACut` | All are suspended now. `TestARelayThatReturnsJustAfterAnotherIsRecalledAsQuickly` holds all four to its 1.2 s. |
| `TestARelayWhoseDiskIsStuckTakesAQuestionAtOnce` | `TestAQuestionWaitsForNoSaveOfSeals` |
| `TestStoredMarksWithoutSealsHaltARestoredGroup`, `TestHearsayHaltsABackupFromBeforeThereWereSeals` | Their restored groups now begin with a cold start, as real ones do. |
| The checkers of the lab, the audit and the simulation, and three tests in `e2e` that compare versions across a resume | They take a version of a later era, only after a resume, and only for the value that the row had as of it. |
