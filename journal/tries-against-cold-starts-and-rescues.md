# Tries against cold starts and rescues

One try at breaking [cold starts](witnessing-a-cold-start.md) and [rescues](no-guess-between-histories.md), made apart from their design.
We read the code for holes, and tried those and the ordinary events on real processes or in the simulation.

## What broke

Each test was seen to fail without its fix.

| what happened | cause | fix | test |
|---|---|---|---|
| An override from a member that had been cut off from its group went ahead though the region was ahead, and without waiting for its rows to be set aside. | A relay that is being fed repeats its claims only every 10 minutes, or 5 s after its last mark. The survivor went by claims from before the cut, and closing goes by the same claims. | An override asks the relays first. If one has not answered in 2 s, it closes the group. | `TestAnOverrideAsksTheRelaysWhatTheLostMembersFedThem` |
| An override of a backup with emptied relays closed no group, though a stopped host had newer rows. The region was fed the backup before any salvage. | A relay that was connected and claimed nothing counted as having nothing newer. | An override closes whenever the cold start still waits for a relay. It also counts relays that only the catalog lists. | `TestAnOverrideWithoutWitnessesClosesTheOriginForASalvage` |
| With one relay long dead, stopping the others before the origin made the next start need `freshet resume`. | The origin recalled every suspended relay the moment that too few others were connected, even with none left to witness that. | A dead relay is recalled only once that has lasted 5 s, with a witness in reach. | `TestALongDeadRelayIsNotAwaitedThoughTheOthersStoppedBeforeTheOrigin` |
| From 408b79c4 to bd5fc084, no Go publish returned. | The client counted an expiry from its process's start, and package `leader` from boot. | Both read `leader.Now`. | any that publishes |

**Costs.** An override waits up to 2 s more at each node that acts. On a link too slow to answer in that time it needs `freshet reopen`.
If the last two witnesses die within 5 s of each other, a suspended relay that returns alone needs `freshet resume`.

**A wrong guess.** The first test passed without its fix on overloaded cores, where the command took over 5 s to act, and we nearly ruled the bug out. On quiet cores it failed twice in two runs.

## What held

Each ran once on real processes, after the fixes.

| event | result |
|---|---|
| A new cluster, one of whose relays dies before the first publish, loses all power. | It goes on by itself. |
| Three rolling restarts of the origin, with one of two relays dead | No cold start. |
| A suspended relay is replaced, and then all power goes. | It goes on by itself. |
| All power goes, and a suspended relay comes back on an empty folder. | It goes on by itself, and that relay can then import alone. |
| The commands of "Go on from a backup", with the origin and the relays killed while it is closed | It stays closed. Rows and deletes come back unasked, a repeated import changes nothing, and `verify` mends nothing. |
| `resume` and `reopen` on a healthy origin, on one that is behind, and `resume` on one that is closed | None lets anything through. `resume` fails on the one that is behind. |

By reading, no clock orders two histories in `Judge`, in the removal of a redundant folder, or in the choice of a log. Adding or removing a region was only read.

## The review's cases

| case | test |
|---|---|
| An origin on a backup feeds a region. | `TestAnUnwitnessedOriginFeedsNobodyAndSaysWhatItWaitsFor` |
| A fast clock drops an acknowledged row. | `TestNoClockChoosesBetweenTheWritesOfTwoHistories` |
| One unsealed relay, or only a host, is ahead. | We found none. `TestAColdStartLastsWhileAnyoneIsAheadEvenWithoutASeal` is new, and passed at once. |
| `seals` or `known` is damaged. | `TestARelayWhoseSealsAreDamagedIsNoWitness`. For `known`, `TestARestoreIsSeenThoughEveryFileOfMarksIsDamaged` is new, and passed at once. |
| A merge undoes a rollback. | `TestARollbackOutlivesAMemberThatComesBack` |
| Hosts serve a backup's values during a rescue. | The test in `e2e/rescue_test.go`, which looks up throughout. |

## Left as it is

- If one member is down and a second restarts, the group has no leader until the first is back or an operator overrides. That is the older rule for a restarted member, and status says so. `freshet resume` does not stand in for an origin node.
- Relays that are stopped slowly, before the origin, still recall a dead one. [docs/recovery.md](../docs/recovery.md#after-a-loss-of-power) says to stop the origin first.
- After a false `resume`, publishes go on beside hosts that are ahead. [recovery.md](../docs/recovery.md) says so.
- `freshet reopen` advises restarting trainers even if there was no override.
- **Open:** with twelve clusters on four cores, a group was waiting again just after a `resume` had succeeded, in the control of `TestAnOverrideKeepsWhatAnIntactDiskBringsBack`.
  Three other tests that resume behind a cut hung in the same run. That was before 0877aec6. A resume is kept only in memory, so a restart that is noticed late may undo it. That cause is a guess. All four passed after it, with five clusters at once.
