# No clock and no guess chooses between two histories

This replaces the merging and the automatic choice of [rescues.md](rescues.md). The last commit with those is 8be687e0.

## The problem

Five listed bugs and three more had one root: the origin tried to work out, row by row and unasked, which of two histories was newer.

| bug | the guess |
|---|---|
| With one clock an hour ahead, an acknowledged row counted as superseded, and its folder was removed. | Versions of two histories were compared by their wall clocks. |
| [An override gave up the folders in use](bugs/override-by-a-wrong-clock.md). | So were a write and an override. |
| [A fenced trainer's publish came back](bugs/tail-that-may-be-acknowledged.md). | The tail of a returning log was acknowledged. |
| [A new leader's tail](bugs/new-leaders-tail.md), and [older rows over newer](bugs/rescued-row-passes-for-a-later-write.md) | The tail of the survivor's log was not. |
| [A merge undid a rollback](bugs/merge-undoes-a-rollback.md). | A row that nobody wrote is one that nobody chose. |
| [A late salvage](bugs/late-salvage.md), and [a new cluster's deletes](bugs/forgotten-delete-without-the-first-copy.md) | Bounded records would be enough. |
| Hosts served a backup's values between the override and the import. | None: the regions were simply fed. |

## Options

Only the third was built. The others were judged by reading.

1. **Keep the merge, and say "in doubt" wherever a clock decided.** That closes the first two, and keeps five bounded records that had each needed several fixes.
2. **Load a salvage only before the group reopens, and later only replace whole tables.** Simplest, but a region that returns an hour late then leaves a choice between losing its rows and losing an hour of training.
3. **Fast-forward or ask.** A salvage is published unasked only if the group has not been used since the fork. Use is an opened writer, a publish, a drop or another salvage: three numbers in the checkpoint.
   The three-way merge remains as the operator's choice, `--doubtful merge`, from the versions that rows have anyway.

Counting an opened writer as use replaced the import's mark, the record of fences and the first unsure version of a folder. Counting another salvage replaced the records of rescued rows and of forgotten and inherited deletes.

**The window.** Closing at every override would be a shorter rule. It closes only if some relay is missing or something is ahead, so that an override which loses nothing in a region is still one command.
Ending the window when a trainer opens a writer would have kept the old steps, but an orchestrator restarts fenced trainers by itself. Reads stay open, since the import of a tower needs them.
Regions used to set rows aside on being fed. So a closed group asks relays that connect late to do so. Hosts do it only after the reopening.

**Folders.** One is removed automatically only if term ids prove that the group's log has every change in it. Otherwise each damaged checkpoint would need a person.

**A wrong guess.** Deleting the comparisons of times in `override.go` looked like enough. But eras of the roster are numbered by wall clocks too, and restarted members set themselves aside on hearing a higher one that leaves them out.
They now keep their seats until that history has a leader. A group that has a leader still takes in a member of a lower era without asking, and that member's rows are kept.

## A delete that was only imported

**A second wrong guess** was that counting another salvage as use replaces the record of inherited deletes. It does only if the newer salvage is imported first.
A history that imports the delete of a row which it never had gets no tombstone. If it is lost too, and an older salvage adds the row,
the newer one seems to have lacked it since before the fork. `redelete` counted nothing and succeeded, with 50 deleted rows back.

Only the last of these options was built.

1. **Bring back the mark in term ids.** It is more exact, but is a record of its own, and takes 20 bits of those ids.
2. **Call every row unknown that the origin has added since the fork.** That needs no state, but asks whenever a trainer has added a row.
3. **Do so only if another salvage was loaded since the fork.** That is one more number in the checkpoint, and the relation `Unknown`. Only `--unknown delete` deletes such a row, and `--doubtful take` does not.

A row does not say who added it, so after two salvages a trainer's new rows are counted too. `redelete` now always lists the origin's ids in the partitions that the salvage has whole. That was not timed.

## Cost

- One more command, and hosts refuse if a rescue takes longer than the bound. Nothing was timed.
- A returning disk, a second salvage, and a survivor that had logged unacknowledged writes each need the operator's choice.
- `merge` is coarser than the old records. If the survivor had such a tail and a trainer has run since, no choice is right for every row, and the trainer must publish those again.
- Gone: up to 42 MB of records in a group's checkpoint, 16 bytes a row and a second scan in each checkpoint after an override, and a sixteenth more memory for tombstones ([those figures](bugs/late-salvage.md)).

## Tests that were replaced or deleted

| tests | what became of them |
|---|---|
| ledger's `forgotten`, `inherited`, `past`, `second_salvage` and `touched` files | Deleted with their records, and with them the expected failure for a late salvage. Their main stories are cases of `TestASalvagedRowIsJudgedFromTheFork`, which must be in doubt. That table's verdicts by clock are now conflicts. |
| The two `TestWhatADeposedLeader…PutsNoRowInDoubt`, and the control of `TestARowThatABackupHadRescued…` | They required the guess. `TestNoClockChoosesBetweenTheWritesOfTwoHistories` is new. |
| client's three tests of groups going back together | Replaced by `TestAnOverrideChangesNoGroupWhileOneNeedsTheOperatorsChoice`. |
| group's tests of a second override, and one of two futures | They name a node, and all but the last must be asked first. The simulated operator merges, and the checks of rows are the same. Three tests of tails now require that nothing comes back unasked, and that it does when chosen. |
| e2e tests of overrides and returning disks | They add `reopen`, `--from`, a salvage or a choice, and check the same rows. `chooseForDoubtful` also requires that the command asked and changed nothing. Two no longer wait for a merged folder to go. One expects 100 rows in doubt for 50. |
| `TestSalvagesOfOneHistoryAreImportedInAnyOrder` | Now `TestASecondSalvageChangesNothingUnasked`: `take` of an older salvage does overwrite. |
| `TestAnImportKeepsToItsRateWithRowsThatItCountsAsUnchanged` | No such row is published. Now `TestTheImportOfASalvageKeepsToItsRate`. |
| `TestAnOlderTombstoneHidesNoDeleteThatALostOriginKnewOfOnlyFromAnImport`, and the end of the test before it | Deleted by mistake, and [restored](#a-delete-that-was-only-imported). They now also require that `redelete` fails, and that `--unknown delete` leaves the right rows. |
| The audit's rescues | They reopen, and `verify` comes after that. `override-ahead` takes, and `restore-host` and `restore-relays` merge. `override-intact` salvages the disk, and its trainers now wait until then, which is a lighter workload: `TestAReturningDiskBringsBackItsDeletesAndOverwritesNothingNewer` has a trainer that ran. |
| Five e2e tests that restart the origin while its region is cut off | They add `freshet resume`, which a cold start needs, and check the same. |
