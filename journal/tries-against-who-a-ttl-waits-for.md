# Tries against who a `ttl` waits for

A model that had not written them tested [the roster's new rule](who-a-ttl-waits-for.md), and the fixes of bugs 1996, 1997, 2023, 2027 and 2041. Each mirror was a PyTorch process, beside three origin nodes and two relays. The `ttl` was an hour unless a row says otherwise, so the real 15 s and 45 s applied. `freshet expire`, without its flag, said who was missing. Each case ran once for each version that it names.

## What was found

- [2190](bugs/2190-a-hung-job-stops-the-clock.md): a job that hung and was restarted smaller stopped the clock for good. It was new, and is fixed unless there is a plain publisher.
- [2191](bugs/2191-another-job-succeeds-a-dead-mirror.md): a periodic job lets a dead trainer's rows expire. It is old, and is now a known issue.

## What held

| case | result |
|---|---|
| Two workers are killed 30 s apart, and one begins under a new name. | Nobody is missing. |
| A worker dies, and its peer trains for 52 s and restarts. | It stays missing, before and after the fix of 2190. |
| The same, but the peer attaches anew every 3 s. | It stays missing. |
| Two mirrors attach anew every 2 s while each origin node is killed, and then stopped, in turn. One then closes. | Nobody is missing, in two runs. The slowest close took 2.5 s, across a restart of the whole origin. |
| A mirror is left behind, and its peer and every origin node are killed and restarted. | It stays missing, until `freshet expire`. |
| The scripts of 2023 and 2027, with a `ttl` of 10 s and 20 s, after the fix of 2190. | No row is lost. |

**Folders of `102c2244`.** That version logged a roster with a dead mirror, and took 200 MB of rows, so that its log no longer had that roster. It then logged another table's. One node was stopped and two were killed.
The new version had the same rows and versions, and missed both mirrors. `freshet verify` mended nothing, then and after six restarts of single nodes and one of all. No member was outvoted or in dispute. A run with both rosters in the log kept them too.

**The protocol.** `docs/upgrade.md` is the only document that gives the Raft protocol's number, and its 11 is the code's. The folder's format is still 9, so `102c2244` would open a newer folder and take its closed mirrors for silent ones. That was read, and not tried.

## The changed tests

| test | judgement |
|---|---|
| `TestAPauseOfItsLastPeerDoesNotMakeADeadMirrorForgotten` | Its new end is right. But its mirror is now left behind before the pause, so no test of the package failed without the fix of [1995](bugs/1995-a-peers-pause-forgets-a-dead-mirror.md). `TestAPeersPauseBeforeADeadMirrorIsLeftBehindDoesNotMakeItForgotten` is new, and does. |
| `expect`, which leaves out closed mirrors | It is as strict, with the test that bounds them. But no test of the package failed if a new leader missed a closed mirror. `TestAMirrorThatWasClosedIsNotMissing` now has an election, and does. |
| `TestADeadMirrorIsStillMissingAfterItsPeerRestarts` | It only lost its mark. |
| `TestMirrorsThatAreAllSilentAreMissingOnceAPlainPublisherGoesOn` | It has the same times and assertions, and fails if its rule is always or never applied. |
| `TestAMirrorThatClosedJustBeforeAnElectionIsNotMissing`, removed | It modelled a report that was lost. The two tests that replace it cover the node's half and the client's. |
| `test_a_trainer_that_flushes_and_ends_stops_no_clock` | It only lost its mark. |
| The test of access, and the mutant `expiry-waits-for-no-mirror` | Both are faithful ports, and the mutant is caught. |

Of 17 changes made by hand to `roster.go`, the package's tests now catch 16. The last forgets a succeeded mirror one roll call sooner.

## Leads that were not tried

- `freshet expire --accept-data-loss` deletes held rows whenever no mirror is missing at that moment. A mirror may have returned since the operator looked, and beside a plain publisher a new leader misses nobody for 15 s. Nor can held rows be deleted without giving up the mirrors first.
- Mirrors that are left behind have no bound. A job whose killed workers never reuse a name grows the roster, which each revision logs whole.
- A mirror whose trainer hangs goes on reporting, so its rows expire while others train.
- A mirror that closes while it reaches group 0's leader only through another node should wait 10 s, and then count as dead.
- A mirror that has never reached that leader is on no roster.
