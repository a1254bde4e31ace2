# Witnessing a cold start, and doing without a dead relay

A cold start [no longer does without a dead relay](a-resume-begins-an-era.md#every-relay-is-awaited). The rest stands.

**Problem.** A group whose members restart together may be on a backup. Four open bugs came from guessing whether it was:
[disks that were rolled back](bugs/only-witness-out-of-reach.md), [a restore that nobody knows of](bugs/restore-that-nobody-knows-of.md),
[rows served before they were noted](bugs/served-before-it-is-noted.md) and [a drill on live folders](bugs/drill-on-a-regions-folders.md). Each had a failing test. A review added three:

- An origin that knew itself to be on a copy refused publishes, and still fed regions. On real processes an emptied relay went from version 1799389321000000 to 1799389320000007.
- Publishes went on beside one relay that was ahead without a seal, or if only hosts were.
- A relay whose file `seals` was damaged still counted as having spoken.

The old rule had five parts: a wait of 10 s, inode numbers and times of change, one recent seal, one whole region, and no wait for an only region.
All protected a promise of our own, that a region which is cut off never prolongs a restart. We gave that up.

## The rule

After a cold start a group acknowledges and feeds nothing until every relay has answered a question that was asked since, has a seal from the origin, and is not ahead.
Or an operator resumes or overrides. [`coldstart.go`](../internal/publishing/lineage/coldstart.go) has the three states, and the simulation drives it.

- *The question.* A third member that kept running has old claims on old connections. It used to wait 10 s for newer ones, though relays repeat them only every 10 minutes. Now it asks.
- *Members still date their own copies.* Only sessions are held, and marks travel only in those. Holding confirmations too would have changed what counts as warm and lagging, for no gain.
- *An override ends the wait when it is applied,* not when it is proposed. In between, the backup's rows would be fed under their old versions.
- *An empty folder is a witness if the log has never seen that relay,* or has no version. So a new cluster needs no person.

**Cost.** From starting three killed origin nodes to an acknowledged publish, with two relays up: a median of 2.8 s (2.7 to 5.7), against 1.3 s (1.2 to 3.5) before.
That is seven restarts each, side by side on four busy cores. The leader asks only once it has its lease, and the question and the answer each wait for a ping.
Behind budgets it is longer. In the lab's `origin-faults` (16 MB, two regions, busy cores) a group was witnessed 2 to 8 s after its election, and a new leader asks again.
The audit's `power`, `failing-disks` and `restore-relays` held, once each with seed 7. `sick-relay --only slow-disk` passed, with no failed row and two changes of importer.
`origin-faults` has no verdict: with the cores 98% busy, the hosts refused at its end both before and after this change, and both runs were cut short.

## A dead relay

Of 192 relays one is often dead. Take a loss of power with relay D dead, and a second world in which the other relays were cut off, a snapshot was taken, D was fed, D died, and the
snapshot was restored. If the origin ever feeds D with no other relay's knowledge, those look the same. So any proof costs some feeding of a relay that is alone. The options differ in when.

| option | covers | costs | |
|---|---|---|---|
| Always ask the operator | nothing | a person at most cold starts of a large cluster | the fallback |
| One relay with a recent seal bears the log out | | It is unsound: the second world passes. | the old rule |
| The log says that D is not fed | | It is unsound: the log may be the backup, and D may have returned since. | |
| No row is taken in until two relays have its seal on disk | any one relay, even one that dies with the origin | another sync and a round trip for every frame; a relay that is alone in reach is never fed, so two relays survive no death | not built |
| **The log suspends D, and D's return takes a version whose seal another relay must save first** | any number of relays that were dead 15 s earlier | nothing while all is well; a suspended relay that returns while every active one is away must wait | built |

[`register.go`](../internal/publishing/lineage/register.go) has the argument. Relays store nothing new: a backup from before the return lacks that version, which is an ordinary loss.
To keep the cost rare, a relay is suspended only while two others are connected that do not hang on one other region's link, and is recalled, dead or not, [5 s after](tries-against-cold-starts-and-rescues.md) that ends.
So relays that die one after another strand nobody. Only losing all the active ones at one moment does, and `freshet resume` frees that.

**Not covered:** a relay that dies with the origin, a cluster of two relays, and a cut-off region in a cluster of two regions. Those need the operator.

## A relay's disk

Rows used to stop waiting for a save after 0.2 s, which left a folder that looked like a witness and was not.

| option | |
|---|---|
| Hold every frame until the save | A full disk, or a hung one, would cut the relay off from its sibling too. |
| Remove the file `seals` whenever a save is late | A plain loss of power during a slow second would need a person. |
| **Hold only the origin's rows; remove `seals` only if a save fails; leave importing to the sibling after 2 s** | chosen |

Rows from another relay no longer wait at all, since the relay that imported them has their seal. A leader now also refuses a subscription until it can seal for that connection, which can cost one retry of 0.5 s.

## Drills

A relay's folder records the addresses in its file, and is refused if the next file shares none, until `--adopt`.
We meant to refuse a host's folder in the same way. But a host that was down while all its relays were replaced is restarted with a new `--relay`, as its own log advises, and that looks just like a drill.
In both cases the old addresses are useless or harmful, so the host forgets them and goes on. It needs no flag.
A relay's folder from an earlier version has no record, and must open, so a drill on one of those is not caught.

## Two old disks that are soon back

A tester who wrote none of this tried to break the rule for [survivors](one-restart-is-no-cold-start.md). In `group`'s simulation two members acknowledged a publish that the third missed,
and came back on old disks at random times within 7 s. Of 451 runs that lost the publish, **161 passed for witnessed, with that rule and without it.** So the bug was older. Earlier tests kept the third away for over 3 s.

| cause | fix | unseen losses left |
|---|---|---|
| The first to return took the third's word, and vouched for the third when the second returned. By argument it could also pass for a survivor, with a floor taken from an old disk. | A member vouches only once it has caught up with a leader. | 11 of 451 |
| The third counted an answer from before a restart that it knew of, or was cut off from one of the two. | Such an answer does not count, and one restarted member passes on the other's restart. | 49 of 1,416, now with lasting cuts and a rough network |
| A late answer undid a doubt. | Only answers to later questions count. | 1 of 811 |
| A node that has lost its member never asks as a silent one. | Its answers show the restart. | 0 of 1,416 |

The first two counts also judged a restart anew at each question. That made the third give up its word beside a short cut, and the later fixes made it needless.
`TestTwoMembersThatAreSoonBackOnOldDisksAreAColdStart` failed 110 of its 120 runs before, and `TestARestartThatShowsOnlyInAnAnswerCountsToo` failed too. No test was replaced.
**Cost:** a node that restarts before the last one has caught up now makes a cold start. This is a search and no proof: the third still trusts an answer for 3 s, until it hears otherwise.

## Wrong guesses

- The first survey judged a relay's folder before its answer had come. In the simulation a member that had kept running then called two sound relays emptied, by claims from before their first seal. Status would have advised a resume.
- A new log first got its register from its leader's timer. An origin that was restarted within a second of `init` then passed for an old one, and asked for a person. The first term's entry now begins it.
- The origin dropped the claims of a relay that its catalog did not list yet. That had cost only seals, and now cost rows: `TestAnOverrideDoesNotBringBackRelaysThatWereReplaced` failed. They are now kept until it is listed.
- We first wanted relays to report which seals they had saved. The question already waits behind the save, so its answer says that.

## Tests that were replaced or deleted

| test | what happened, and why |
|---|---|
| `disk/original_test.go`, `TestOneCopyAmongTheVotersLeavesEnoughOriginalsAndTwoDoNot`, `TestAnOriginOnABackupWithoutMarksWaitsForEveryRelay`, the three tests of `Borne` | Deleted with what they tested. Every folder is now treated as those treated a copy. |
| `bothWaysBack`, `rollBackDisks` | The two ways back are now one, so three tests run once instead of twice. |
| `TestAnOriginOnDisksThatWereRolledBackWaitsForItsOnlyRegion` | It restarts on the very same folders, which no metadata could tell from a rollback. It still tries 20 publishes. |
| `TestARestartedOriginWaitsForNoParticularRegion` | It asserted the promise that was given up. `TestARestartedOriginGoesOnWithoutARegionOnlyOnTheOperatorsWord` asserts the wait, the resume, and the rolling restart as before. |
| `TestALossOfPowerDoesNotMakeCopiesOfALargerOriginsFolders` | Now `TestALargerOriginGoesOnByItselfAfterALossOfPower`. It no longer kills one of its two relays. |
| `TestAnOriginPublishesAfterALossOfPowerWhileEachRegionLacksARelay` | It waits for the suspensions before the power goes. Its 25 s stand. |
| `TestStatusSaysThatARestartedOriginWaitsForARegion` | Emptied relays are no longer witnesses, so it expects no acknowledgement until a resume. |
| `TestNoFrameWaitsForADiskThatHangsOrFailsUntilItIsWell` | It asserted the bug. Its successor asserts the opposite. |
| `TestARegionThatIsKilledAsItServesALostPublishDoesNotGoBackward` | It no longer tries again if a disk was slow. |
| End-to-end tests and the audit's `restoreRelays` that ran on a backup with relays emptied or cut off, the drills, and upgrades from `5d53c00` | They run `freshet resume` first, and check what they did before. |
| `TestNoHostGoesBackwardAfterEveryCopyThatKnewIsGone`, `TestNoRelayGoesBackwardWhileTheOnlyHostThatKnowsIsOutOfReach` | Their origin now seals and has cold starts, as a real one does. |
| `TestASealThatWasPassedOnKeepsARestartedRelayWaitingOnlyIfItIsTrue` | It needs a folder without the rows, and had one by luck of timing. It now pauses the relay. |
| `TestEveryRelayIsReplacedWhileTheRegionServes` | It read a metric that a host has only once it has joined, and once failed on that. It now waits for the metric. |
| The three tests of [machines that are rolled back](bugs/rolled-back-while-running.md), and `TestAHostKeepsTheLastCopyThroughACrashBeforeItsSave` | The cases that ask the impossible are deleted, and the controls are plain tests. `TestAMemberFromAnotherFutureKeepsItsRowsThoughItReturnsAfterATrim` had its control in the test before it. |

The lab and the audit now have an operator. It resumes only if every relay has been heard, and each that status calls emptied had its folder harmed by a fault.

## A resume that did not last

`TestAPublishIsOnTwoDisksWhileAnOriginGoesBackToItsNewerFolders` failed in CI at ecdb61bd. It restarted one member 0.3 s after `freshet resume` had returned.
The operator's word is kept in memory, and the third member had not yet asked the leader for it. So the group had a new cold start.
The leader now answers only once every voter in reach has said that it is checked, or after 2.5 s. The test is unchanged.
