# Tests that were replaced

When a fault test fails, the system is fixed, and the test's limits, timing, workload and seed stay. A test that is itself wrong is replaced by one as strict,
and someone who did not write the change checks it. This is that check, for the fixes of the known bugs.

It covers every test, transcript, lab scenario, mutant and part of the audit that has lost or changed a line since a173961. The tests that came with the list of
known bugs were compared with their copies here, function by function. All are here under their own names, and the lab's scenarios are unchanged.
Changes that only follow a new name or signature, or remove the mark of an open bug, are not listed.

## Weaker than they were

Each follows a fix whose cost is recorded. None excuses a wrong answer.

| test | what changed | why | verdict |
|---|---|---|---|
| `TestOnAFullLinkARestartedRelayHurriesItsFrontierPastItsStart` | A restarted relay had a tenth of the target to be ready. It was given half. | The fast restore is gone ([bug 8](bugs/08-fast-restore.md)). | Half was more than it needs. It now has a fifth, and takes 18.5 s of 20. It must also have passed its start. |
| `TestARelayThatCannotSendLendsItsShareAndGetsItBack` | After a cut between siblings, the shares had 10 s to be even again. They were given 20 s. They no longer stay even throughout the cut. | One sibling now takes all the jobs, and the other must pass a trial ([bug 80](bugs/80-siblings-cut-apart.md)). | They now have 18 s, and take 16.3. |
| `TestRelaysMakeRoomForOneThatTheirFileDoesNotList` | The unlisted relay had a third of the way back. It now needs only some. | The even split was [bug 76](bugs/76-the-way-back.md). | The bounds that guard the budget are as tight, and the unlisted relay has an upper one again. |
| `TestAnElectionJustAfterAFlippedVersionLeavesTheRegionFed` | The version flips as its row arrives. It was planted under a good checksum. | One flip can no longer do that ([bug 67](bugs/67-flipped-version-and-election.md)). The bug's report allows for this. | The old control had been lost, and is back as `TestARelayWithAVersionThatWasNeverIssuedIsRepairedByTheSameLeader`. A planted version with an election is not tested, and is not mended. |
| `TestAnEmptyEntryInTheMiddleOfATermLeavesNoRegionUnfed` | The simulation no longer hands empty entries to the copies. | Nor does package `group` ([bug 40](bugs/40-stranded-session.md)). | Its two cases now run the same code. `TestALeadersMachineHearsOfNoNewTermWhileItsMembershipChanges` is what guards the fix. |
| `TestALinkStillSendsOnceAConnectionsCountOfSegmentsHasWrapped` | It runs only with `-heavy`. | It takes minutes of CPU. | Its assertions are the same, and it passes. CI runs its short twin. |
| `TestAPublishIsOnTwoDisksWhileAnOriginGoesBackToItsNewerFolders`, `TestGoingBackToTheNewerFoldersNodeByNodeKeepsTheirRows` | A node on its newer folder had to become ready by itself. It must now refuse, until an override or until all are on theirs. | [Bugs 15](bugs/15-acknowledged-on-one-disk.md) and [17](bugs/17-newer-folders-overwritten.md). | As strict about rows and disks. They ask for less availability. |
| The audit's `restore-host` | It no longer waits for the emptied relays to be ready. | They refuse while their hosts are ahead ([bug 24](bugs/24-backward-after-restore.md)). | It asks for less availability. It is stricter about rows: no host is excused from going backward, and what hosts served must come back. |
| The audit's `newer-folders` | The writers stop while the nodes go back. | Their writes hid lost rows from the count. | Stricter about rows, under less load. |

## Loosened, and made strict again

| test | what changed | why | verdict |
|---|---|---|---|
| The audit's `restore-aside` and `override-ahead` | They stopped holding the origin to one region's value of a row that another region knew to be deleted. | The delete is the newer state. | But nothing checked the delete, so `restore-aside` passed while deleted rows came back. The checker `revived` now does. **It fails** in both, for 125 and 147 rows with seed 1: [the bug is open](bugs/lost-delete-is-not-made-again.md). |
| `TestAMemberWithAForgedCheckpointIsOutvoted` | Nothing, but its forged host is now mended as it starts. | [Bug 65](bugs/65-wrong-rows-under-good-checksums.md). | It no longer showed that an outvoting calls for an audit. `TestOutvotingALeaderRepairsTheHostsThatItFed` does, and fails without that call. |
| The watcher in package `group`'s simulation | The check that a machine hears of a term before it leads was removed. | `BeginTerm` is gone. | It now checks that a machine has the entries of earlier terms before it leads. A leader that is announced at its election fails that. |
| `unconverged`, in the simulation | It skips a relay that the catalog calls removed. | Such a relay is no longer fed ([bug 55](bugs/55-forged-catalog.md)). | That took the word of the code under test. The operator's file must now agree. |

## As strict

| test | what changed | why |
|---|---|---|
| Tests of leases, fences and direct regions, and six mutants | Deleted. The one that told of a host going backward is kept, as `TestARelayIsNotRestoredByALeaderThatMissedWhatAnotherSent`. | Their code is gone (bug 8). |
| The two tests of bug 8 | They no longer set the catalog's `Direct`, and require that the host was fed. | The field is gone. The case of the earlier release still goes backward on the old code. |
| The transcripts in `feeding/scenarios` | No leases, and some steps a tick earlier. Hosts are verified after a load. No command or lookup changed. | Bugs 8 and 65. |
| `TestVerifyRepairsAHostThatSilentlyDiverged` | It forges a running host's memory, and not its checkpoint. It also requires that no checksum found the row. | A wrong row from a disk is no longer served (bug 65). |
| Tests of backups and salvages that publish onto a restored origin | The region is cut off meanwhile. | Otherwise the origin acknowledges nothing ([bug 22](bugs/22-behind-origin-acknowledges.md)), which they now check. |
| Tests of overrides | They repeat the command while a region sets its rows aside, and fail on any other refusal. They remove those rows before they expect "All is well". One skip became a failure. | [Bug 21](bugs/21-override-replaces-region.md). |
| `TestAfterAnOverrideHostsGoForwardToWhatTheOriginHasLeft` | The two absent nodes return empty. | Their disks would bring the rows back, which `TestAnOverrideKeepsWhatAnIntactDiskBringsBack` checks. |
| `TestOneNodeGoesOnAloneOnlyWhenOverridden` | It opens a new publisher after the override. | An override fences every writer ([bug 27](bugs/27-override-lets-trainer-back.md)). |
| Two tests in package `health`, of siblings that cannot talk | One sibling must be found sick, where neither could be. | They asserted bug 80. |
| `TestPrintARegionThatIsCatchingUp` | Its budgets are "unconfirmed". | It asserted [bug 69](bugs/69-unconfirmed-budget.md). |
| `TestASalvagedRowIsJudgedFromTheFork` | One doubtful case is now decided, and a harder one has its name. | The ledger remembers which rows a publish left alone. |
| The simulations' checks of rows, alarms and logs | They have exceptions for a restored origin and a damaged entry. | Only new scenarios have those faults. |
| The other mutants | They patch the new text. | Each plants the same bug. |

## The second check

This covers every test, helper, simulation, mutant and part of the audit that has lost or changed a line since f6ed974. The lab is unchanged.
Again the checker wrote none of the changes. The product passes all that was made strict again.

### Weaker, and made strict again

| test | what changed | verdict |
|---|---|---|
| `TestARestoredOriginWaitsForTheWordOfARegion`, `TestARestoredOriginWaitsForRelaysThatAreSlowToConnect`, `TestAnOriginThatKnowsItIsBehindAcknowledgesNothingThatItsRemedyLoses` | Nothing, but the origin now [sees that their folders are copies](bugs/only-witness-out-of-reach.md), and waits for every relay. | That hid the waits which guard a rolled-back disk: with both taken out, the first two passed. All three now run both ways, and those two then fail. |
| The checker `absent` | After an override it dated a rounded row from the last write of its bytes, even one that never landed. So a lost delete that was rightly made again seemed too old (`override-ahead`, seed 695245). If that write may be lost, it now goes by the last one that was safe, or else the first. | The old one was wrong. But the new one went back even to a write that other bytes had replaced for good, and so excused the delete of a newer row. It no longer does. `TestALostDeleteMayComeBackOnlyOverAWriteThatMayBeOlder` has that case, and the record of that seed still passes. |
| `publishOntoBackup`, in the simulation | Where the origin seals, it did not check that witnesses halt it. | Hearsay rightly halts nothing, but the whole check had gone. One good seal in the log, or two witnesses that are not hearsay, must now halt it. |

### As strict

| test | what changed | verdict |
|---|---|---|
| The checker `partial` | A missing partition is excused if every steady host refused it in that very lookup, for at most 1.5 s in a row. | The old one was wrong: sweeps are 0.7 s apart, and a host may refuse for less. The Go `Reader`'s refusals are overheard on the wire, and a host that was not asked excuses nothing. For Python it goes by the error's text. |
| The scenario `restore-catalog` | It asks each host for a row in each of its partitions. | It had asked hosts for a row outside their shard. It is stricter. |
| The audit's imports of a salvage, and `TestADeleteThatOnlyARegionHasOutlivesARestore` | They run `freshet redelete` after the import. | That is [the documented procedure](bugs/lost-delete-is-not-made-again.md). `revived` is unchanged, and `restore-import` now checks deletes too. |
| The audit's plants for `fencing` | A run with no fenced batch is given one. | The same breach is planted. |
| Six tests that publish onto a backup behind a cut, `TestOneRelayKeepsARestoredOriginFromAcknowledging`, and `backUpOrigin` | They restore with `rollBackDisks`, which hides that the folders are copies. | On copies they could not reach what they check. It removes one file, which leaves the origin knowing what it knew before. No assertion changed. |
| The merge in package `group`'s simulation | It heeds where a folder's rows came from, and removes a guess that the group covers. | It follows `origin/merge.go`, and `checkRows` is unchanged. Only one new test takes doubtful rows. It fails if `Covers` always says yes. |
| Reports of relays, in the simulation | They carry `ConfirmedRevision`. | So do a real relay's. |
| `TestAChangeCanBeCalledOffAndServingNeedsNone` | It required that a new address take no change of relays. | That asserted [a bug](bugs/two-relays-under-one-name.md). `TestANewAddressWaitsLikeANewRelay` asks the opposite. |
| `TestStatusSaysThatARestartedOriginWaitsForARegion` | The relays that are left have lost their folders too. | Otherwise the origin [rightly goes on](bugs/each-region-lacks-a-relay.md). Its assertions are the same. |
| `contents`, in `e2e` | It also leaves out [a host's file of sites](bugs/caller-admitted-at-a-start.md). | That has no rows, and is always written. |
| `systemCalls`, in `internal/layering` | It lists the two files that tell a folder from its copy. | No simulation calls them. |
| `test_a_mirrored_tower_is_exported_and_imported` | Its import must first be refused. It deletes the list of layouts, and goes on as before. | The refusal is [a recorded cost](bugs/weights-without-a-layout.md). |
| The same, and `load` in `test_unusual_models.py` | Where they delete that list to use the table again, they delete row 0 too. The wait for the right weights goes on while a host has those deletions. | A layout over weights that have none [is now refused](bugs/layout-over-unknown-weights.md). The weights must still come to be equal. |
| The fixture `leave` of `test_rows_on_their_way.py` | A request that has expired counts as refused. | Only the node whose clock it names is believed. Where the cancellation is tested, the expiry is taken out. |
| Five mutants | They patch the new text. | Each plants the same bug. |

### Mutants that survived

These plant what they did, and four name another test. `disk-syncs-only-replacements` no longer compiled, and follows a constant's new name.

| mutant | why it survived | what catches it |
|---|---|---|
| `any-history-may-feed` | The origin also refuses that region for its claims. Between a relay and a host the rule still matters. | `TestAHostTakesNothingFromARelayOfAnotherLog`, which is new |
| `level-with-unrestored-relay` | The seeds of `TestFaults` do not reach it. | `TestAHostIsNotRestoredByARelayThatHasItselfJustStarted`, which is new |
| `older-row-overwrites` | The same. | `TestARowThatArrivesLateReplacesNoNewerOne`, which is new |
| `lookup-clock-lags` | The Go client refuses an answer that has expired, and the test took that for the host's refusal. | The same test, which now tells them apart |
| `relay-always-ready` | The test's relays serve, and so give their lookups' verdict. | `TestADedicatedRelayIsNotReadyOnceTheBoundHasPassed`, which is new |

## After the second check

`TestARegionThatIsKilledComesBackFromItsRelaysLogs` restarted both relays at once, only to give each its checkpoints, and later required that the host had written nothing.
A host now [saves its rows](bugs/said-to-hold-before-it-saved.md) if both its relays may be on backups and no mark has come for 3 s, so the test failed whenever their start was slow.
It now restarts them in turn. Its assertions are the same, and it still kills the whole region at once.

## Acknowledgements and imports

Checked by a tester who wrote neither. Each is at least as strict as before, and fails with its bug put back: the first without the lane's check of an answer, the second without the check of the chunk in `differing`.

- `TestAVersionThatFlipsInAnAcknowledgementIsNoticed`: its stand-in for the origin now gives a checksum, as a node does, and flips versions only on its first stream. The test took any error for a pass. It now requires the right version for every part.
- `TestAnImportPublishesNoRowThatFlippedInItsMemory` ignores a new second result of `differing`.

## The trickle

Checked by a tester who did not write it. The limit and the workload are the same, and the new measure is never smaller than the old. The case that moved fails without the limit on comparisons,
at 3 minutes behind. Each of the two that are expected to fail does so by itself.

- `TestAStolenRelayCannotHoldALinkedRegionWithATrickle`: its case of endless digests passes now, and is `TestARelayThatComparesWithoutEndIsPassedOver`. It has a new case, of a false frontier.
  Its helper measures from the older of the frontier and a row, where it used only the frontier.

## Towers in an open update

Both tests required a guess that [publishes half an update](bugs/half-an-update-still.md): their trainers make the same calls as one that edits or marks a tower between two optimizers.

| test | what changed |
|---|---|
| `test_leaving_publishes_a_finished_edit_though_an_optimizer_sat_the_last_update_out` | With no `flush`, a load or a marked edit had to be published, and another edit left out with no error. Now each must be published after a `flush`, and with none be left out with a `FreshetError`. |
| `test_a_mark_counts_though_an_optimizer_sat_the_last_update_out` | The marked tower had to be published at once. Now it must not be, and must be once the next update begins. |

**Checked** by a tester who wrote neither. Both fail on the code from before the fix. They are stricter about half an update, and about changes that are left out in silence.
The cases of a mark asserted that bug. The case of a load did not: a whole `load_state_dict` leaves a whole tower, and only looked like clipping to the old guess.
So that case is **weaker**. It follows the fix's recorded cost, and ends in an error, not in a wrong answer.

## Tests of the origin that assumed an order

The first three failed once in CI, on cores that were short of time. None of those failures showed a fault of the system.

| test | what it assumed | what it does now |
|---|---|---|
| The three tests of a fenced trainer's last publish | That origin-1 still led 3 s after it was seen to. In CI origin-3 had taken over. The other two then commit the publish that was to be stranded, before any fence. Forcing that order, and ignoring their answer as if it were late, gives the same message at the same line. So "lacks 50 and has an older value of 50" described a later publish of the same trainer, and no loss. | `strandAPublish` freezes the other two for the cut, and starts over unless the publish is then on origin-1's disk. Before the override, the survivor must have the fence. |
| `TestTheAbsentMemberOfAnOverrideNeverLeadsWithItsLostLog` | That origin-2 wins when origin-1 is paused. If origin-3 does, it keeps the group, and the test waited for ever. It also copied a folder right after a `SIGSTOP`, which takes time to act. | It backs up both, once each has stopped, and gives the laggard's part to the winner. |
| `TestATrainerStartsWhileTwoOriginNodesCannotReachEachOther` | That `/proc/net/tcp` is short. Its gate read that for every connection, and the barred nodes dial many times a second. With 25,000 sockets on the machine the test's process grew to 4 GB, and the test had not ended after five times its usual time. It also assumed that no election is under way at the one moment when it asks for the status, which a stall of a second makes false. CI kept no output, so which of the two it met is not known. | The gate asks the kernel about one socket. Each node must give ten statuses in a row without `no_leader`, and those must also show that the cut holds. It is asked again, for up to 30 s, only after a stall. |
| `TestARollbackOutlivesAMemberThatComesBack`, `leaveBehind`, `TestAMemberThatComesBackBringsALargeLayer`, and the two tests in `override_loading_member_test.go` | That a third member has a publish after a second, that a node has started after three, that a signal acts at once, and that a poll sees a node while it loads. | They wait for those states. A node that has loaded unseen is started again. |

The first three still fail with their bugs put back: the fence left out of the ledger's verdicts (for the old leader's folder, also the import and what an election has made void), the code from before [bug 16](bugs/16-lost-log-leads.md) was fixed, and a status that does not believe a follower.

**Checked** by a tester who wrote none of them.

- **The status check had been loosened, and is strict again.** It asked again for 30 s whatever the reason, though no election had been shown to fail it. A status that disbelieves a follower one time in five passed two runs of three.
  Now the first wrong status fails the test, unless some origin node has left `/livez` unanswered for 0.4 s in the last 10 s. That fault fails three runs of three, and the sound system passed 16 of 16 on crowded cores, and 10 of 10 with a node paused just then.
- **The rest are as strict.** They force or await the state that each test describes, and no assertion changed. A state that never comes still fails the test.
  With their bugs put back, `TestARollbackOutlivesAMemberThatComesBack` and `TestAMemberThatComesBackBringsALargeLayer` fail.
  With no reply from a node that loads, `TestAnOverrideLosesNothingThatARunningNodeHoldsWhileItLoads` passed on crowded cores, and so did its old text. `TestAnOverrideKeepsTheRowsOfAMemberThatIsStillLoading` is what fails then.

## Three tests that a slow machine could fail

Checked by a tester who wrote none of the changes. Two of the three had been loosened.

`TestAFullLinkFavoursWhatIsSaidToMatter` failed once in CI, whose output was lost. **We could not make it fail,** in 30 runs on crowded cores, some with pauses and up to 57 elections,
so the cause is not known. The scheduler has not changed since 294155b. The runs showed four ways in which the test could fail a sound system:

| what it assumed | what we saw | now |
|---|---|---|
| 1,500 versions are a fair sample. | Rows leave in waves, about 20 s apart. Of the less important rows 314 to 525 were counted, and about 600 fail it. Some stretches of 1,350 just before the count would have failed. | It counted 3,000. That is undone. |
| Any other version is a new one. | A reader asks three hosts, and in one run 54 versions were older than the last. Such counts end the warm-up early. | Only a higher one counts. |
| All origin nodes have the low budget when status shows it. | Nothing, but a node that lacked it would end the warm-up early too. | It asks each. |
| It ends within `patience`, which is meant only for hangs. | With all nodes paused half of the time it took three minutes of the four. | That began again with the count. That is undone. |

**Verdict.** The second and third only make the count true, and stay. The first and last changed a workload and a limit that no run had shown to be wrong, and a system that favoured nothing for the first 1,500 versions could have passed.
So the sample and the limit are as they were. On cores that were crowded several times over, it then took under two minutes. At most 528 of the less important rows were counted.

`TestKeyUpdatesFromAStolenHostFolderDoNotHangTheOrigin` ran out of `patience` on a busy machine, with a healthy origin: each of its nine rounds took 30 to 50 s.
That now begins again after each round. The limits that show a hang, of 8, 10 and 30 s, are the same. It then passed in 263 s.
**Verdict.** The old test was wrong, and this one is as strict. `patience` ended none of its rounds, whose length is the attacker's own work. It only took the last publish's 30 s away, so the test said that the origin did not work without having asked it.
On the code from before [bug 54](bugs/54-key-updates.md) was fixed it fails, with all three throttles blocked.

`TestDamagedDisksAreRefilledInsideTheRegion` has not failed, but took up to 196 s of the 240. Each of its five faults was given `patience` to itself.
**Verdict.** That let refills be five times as slow on any machine, and is undone. But the old limit does fail a sound system on crowded cores, where the test took 292 s, and failed twice at 240.
For a while it had one `patience` for all five, in which time that the machine gave to others did not count, up to half. [That is undone too](#two-tests-that-now-run-alone).

## A second look at a8e178f

Checked, by reading only, by a tester who did not write it. Each test was compared with its text at 01e0d8b. **One was as strict as before, and two had a longer limit. One of those two still has.**

| test | limit at 01e0d8b | limit now | verdict |
|---|---|---|---|
| `TestAFullLinkFavoursWhatIsSaidToMatter` | 240 s | 240 s | As strict. The workload, the seed, the sample and the ratio of 3 to 2 are the old ones. |
| `TestDamagedDisksAreRefilledInsideTheRegion` | 240 s | 240 s. At a8e178f it was up to about 480 s, on busy cores. | That was not as strict about time, and 2d543c4 undid it. Its faults and its assertions about answers, discarded files and bytes are the same. |
| `TestATrainerStartsWhileTwoOriginNodesCannotReachEachOther` | A node's first status had to be right. | After a stall, **30 s of tries for each of three nodes** | Stricter with no stall, and **weaker after one.** A trainer still has 75 s to start. |

**The damaged disks.** The commit's subject says that two tests have their old limits back, but this one had that only while a core was free. Its measure could not tell who took the core:
another machine, another test, or this test's own nodes. So a refill that wastes CPU could earn itself more time, and one that was up to twice as slow could pass beside other clusters.

**The status.** With no stall it needs ten right statuses from each node, where it needed one, and they must show the cut. But the excuse is wider than its comment says.
It takes 0.4 s of silence and not a second, and a pause of the test's own process counts, as does one that a node brings on itself. It also covers a call that fails, which used to fail the test at once.
So on crowded cores a status that is wrong only now and then can pass. One that is always wrong, as in [bug 41](bugs/41-origin-nodes-cut-apart.md), still fails.

## A second salvage

`TestASecondSalvageIsJudgedAgainstTheFirst` was expected to fail. Its first rescue did not say what version its row had had, so nothing could have told it from the case "taken from another salvage" of `TestASalvagedRowIsJudgedFromTheFork`, which must stay in doubt.
It now logs that version first, as a leader [does](bugs/second-salvage.md). Its assertion is the same.

**Checked** by a tester who did not write it, and as strict. It fails if the ledger ignores that version. It cannot see a leader that logs none, but `TestSalvagesOfOneHistoryAreImportedInAnyOrder` then fails.

## Marks without seals

`TestMarksThatAnEarlierReleaseDidNotSealHaltARestoredGroup` was expected to fail. It wrote two relays' claims by hand, and they were those of a thief and its sibling, which `TestOneGoodSealHaltsAGroupAndNoAmountOfHearsay` forbids to halt a group.
The [fix](bugs/marks-without-seals.md) is in what relays say. So the test now runs two relays and a leader that makes no seals. It still requires the restored group to be halted a minute later, and fails without the fix.

**Checked** by a tester who did not write it, and as strict. The old test asked for what the other forbids. The new one fails if a relay does not note a leader that makes no seals.

## A client at a node's address

Checked by a tester who did not write it, and as strict. It fails if a node's address is spared, and also if its feeds are blocked.

`TestANodeThatChargesItsRefusalsStopsAnsweringTooUnlessTheAddressIsANodes` required that any try from a node's address is answered, which was [the bug](bugs/refused-caller-on-a-nodes-machine.md).
It now requires that of a try from a feed's port, and that a client's is not. From any other address, neither may be answered.

## Old relays that miss a change

`TestOldRelaysThatMissAChangeCannotRestoreAHost` requires a host to be ready 4 s after it can reach the new relays. But whether it calls them is the simulation's own draw, of one in ten, and no code of a host.
In 2 seeds of 60 it called neither, and was right to refuse. It now calls them after 2 s, if it has not by then. Up to then each seed runs as before, and the assertions and limits are the same.
[The real host was changed too](bugs/host-stays-with-replaced-relays.md).

**Checked** by a tester who did not write it, and as strict: the old failure came from the test's own draw. Two of the three mutants that name this test are caught.
`host-ignores-joining-relays` survived, with this change and without it. The seeds were not the cause: **it no longer planted its bug.** It changed one loop of `hasAllThatWasImported`,
and since 308d73d the next loop asks for the same relays again, by address. It now hides the joining relays from both.
It names `TestARestartedHostWaitsForRelaysThatItKnowsToBeJoining`, which is new, and holds a change at that stage. That passed on 30 seeds of 30, and with the bug a row went backward on 18 of 18.

## The audit's slow sweeps, and two verdicts

Checked by a tester who wrote none of them, by reading and with the audit's own tests.

| what | verdict |
|---|---|
| The checker `partial` also counts a host whose sweeps are slow, and excuses a longer refusal if no sweep was answered meanwhile. | Stricter. A steady host answers a sweep in any 1.5 s, so the excuse reaches only hosts that did not count before. |
| After an override, a raised value is dated no earlier than the last safe write. | Stricter: it excuses fewer deletes. |
| The checker `crash` excuses a node after a flipped bit. | As strict. Only the two new scenarios flip any. |
| `control` and `planted` go on until a window is full, and two plants choose their moment and their row with more care. | As strict. The same breaches are planted, and the calm is no shorter. |
| Two cases of `TestARescuedRowIsComparedByTheVersionThatItHadWhenItWasLost` were in doubt, and are now decided. | As strict. Each still requires one verdict, and the right one: a row that was deleted since stays so, and one that was not touched takes the newer value. |
| The mutant `host-doubles-its-bound` patches the new text. The stand-in hosts of `test_replaced_relays.py` name their site. | The same bug, and the same assertions. |

## A follower without the longer log

Checked, by reading only, by a tester who did not write it. With logs of one length either member may rightly win, so the old test was wrong there. Elsewhere it is as strict.

`TestAFollowerLearnsOfAPromotionFromThePromotedMember` failed on seeds 156 and 176 of 250. On just those two, the follower had not got the entry that was to make its log the longer one. The promoted member then won the election, rightly, and with no override.
The test now lets that member win only if the follower's log is no longer. On the other 248 seeds it requires what it did.
## Scenarios that had been loosened

When relays began to serve, four of the lab's scenarios came to prove less. Each is stricter now than it was then. These runs were at 32 MB, on 6 to 12 cores of a shared machine.

| scenario | what it had lost | now | run |
|---|---|---|---|
| `many-hosts`, `fleet-restart` | Relays were spared the restart. | They are killed with the hosts, and start on their disks. | `many-hosts` passed, with 0.5% of extra bytes where 10% are allowed. `fleet-restart` has not been run. |
| `disk-faults` | A plain host wrote nothing to its full disk. | It is stopped while that is full. | It passed. Its flips and cuts all hit the hosts' files. |
| `tangle` | The relays of Europe and Asia were excused for the whole run. | Europe's are not. **Asia's still are.** | See below. |

With no relay excused, `tangle` **failed** in two runs of two, one of them void for lack of cores. Asia's relays refused at the bound, some minutes after their faults, and nothing else failed.
The scenario keeps each from up to five minutes of rows, when rows already wait for ten. That is why Asia's hosts were always excused, and a relay that serves is such a host.
With `--dedicated-relays`, which is the scenario as it first was, it passed with only hosts excused.

**Checked**, by reading only, by a tester who did not write it. 98c2958 adds faults and takes an excuse away, and changes no limit, so all four are stricter than just before it. It does not restore everything:

- **`tangle` is still weaker than before d1f3674,** when no relay was excused. It would not notice Asia's relays refusing for no good reason. That they refuse only for the reason above was argued, and is not checked by the scenario.
- In `many-hosts` and `fleet-restart` the relays keep their disks, so not every node that serves starts empty, as it once did.
- It does nothing for `chaos`. A full disk that is drawn for a plain host still does not make it save.

## Five of those again, with their bugs put back

Checked by another tester, who wrote none of them. None is weaker than it was.

| what | how it was checked |
|---|---|
| A client at a node's address | It fails if the filter passes every port of a node's address, and if it passes none. Real nodes behaved as it says, over IPv4, over IPv6 and by name. |
| Old relays that miss a change | Its two mutants are caught. It also fails if joining relays are hidden from both loops of `hasAllThatWasImported`, and the mutant that now does so is caught by its own test. It does not show that a real host finds the new relays in 4 s, and never did. |
| A follower without the longer log | It passes on 250 seeds, and fails on seeds 1 to 3 without `learnCommit`. |
| The checker `absent` | Stricter. Of the model's 31,160 forbidden records it passes 24, and 580 without `lastSafe`. |
| The checker `partial` | Stricter. The earlier checker misses both breaches in `TestAReaderThatLeavesOutRowsIsCaughtThoughTheSweepsAreSlow`. |

**Neither checker is free of false alarms,** though neither raised one in a run each of `thin`, `upgrade` and `flipped-versions`.
`absent` fails 278 of the model's 2,614 allowed records, with `lastSafe` or without it, and its test lets that be. In each, a rounded row was sent the same bytes again after a write that had no answer.
By reading, `partial` dates a sweep by when it was sent. So if a host refuses for over 1.5 s between two slow sweeps, and the second is sent just before that ends and answered after, a lookup in between is blamed.

## Flips that never came to be applied

`TestMembersApplyNoEntryThatFlippedInAMessageOrInTheirCache` failed on 5 seeds of 250 on its own check that it had done its job: no flipped entry had come to be applied. No member had applied a wrong one.
After its ten rounds it now goes on flipping until one does, for up to thirty more. Every check is the same.

**Checked**, by reading only, by a tester who did not write it, and as strict about the system. The first ten rounds draw as they did, so a seed that passed runs as before. The limit that is longer, 40 rounds for 10, is only on the test's own search for a flip.
Each further round is held to the same checks, and the test still fails if it meets no damaged entry.

## Two tests that now run alone

`TestDamagedDisksAreRefilledInsideTheRegion` has its old limit of 240 s back, with no allowance for slow cores. It and `TestAFullLinkFavoursWhatIsSaidToMatter` no longer run beside other tests. Nothing else in them has changed.

**Checked**, by reading only, by a tester who did not write it. Limits, workloads, seeds and assertions are those of 01e0d8b, but for the two corrections to the count of favoured rows above.
Their surroundings are easier: they no longer have to pass beside other clusters of `e2e`, which neither asserted. Tests of other packages can still run beside them, and their time now adds to that of `e2e`.

## A mutant whose test did not end

With `member-follows-another-history` planted, `TestRestoresAndOverrides` failed on eight seeds, but had not ended after six minutes. A test that does not end is no catch.
The mutant plants what it did, and now names `TestALogIsJudgedByTheIDsOfItsTerms`, which draws nothing and fails in six of its nine cases.

**Checked** by a tester who did not write it, and caught when run again. No test has changed, and `TestRestoresAndOverrides` still runs.
The catch is narrower: it shows that the judgement is tested, and no longer that a whole group's test would notice a wrong one.

## Two doubts that a late salvage no longer has

`TestRowsAreInDoubtOnceTheGroupHasForgottenWhichItWrote` took the very steps of the test of [that bug](bugs/late-salvage.md), and asserted its wrong outcome. It now loads an earlier release's image first, so that the group has really forgotten, and asserts what it did.
The case "too many were rescued since" of `TestARescuedRowIsComparedByTheVersionThatItHadWhenItWasLost` wanted the newer row to be in doubt, and now wants it taken. New cases hold an older row, another history's and an export's to the doubt.

**Checked** by a tester who did not write them. Both old assertions pinned the bug. The first is as strict, and its old steps now demand the right verdicts. The second is stricter, by a reload and eight cases.

## A list of layouts in two rows

The function `is_listed` of `test_layouts.py` joins [the two rows](bugs/old-ranker-after-a-resize.md) that now hold the list. No assertion has changed.

**Checked**, by reading only, by two testers who did not write it. It still fails if the first row is missing, and new tests check that row alone.

## An override that asks, and a row of another lost history

- `TestAGivenUpHistoryThatStopsLeadingKeepsWhatItAcknowledged` expected a working majority to be outranked unasked. It now expects [the refusal](bugs/override-goes-back-to-an-unused-backup.md), makes the choice, and checks the same rows.
- The simulation's operator follows that refusal's advice.
- The case "it is of another history" of `TestAnOlderCopyAddsNoRowWhoseTombstoneANewerOneHadDropped` wanted a row taken on the very evidence of [a bug](bugs/delete-of-another-lost-history.md). It now wants doubt, and two new cases want the row taken.

**Checked** by a tester who did not write them. The first and third were wrong, and are as strict now. The second is looser in principle, since it does not check that the question was needed, but no usual seed reaches it.

## Disks that were rolled back, again

The function `rollBackDisks` no longer removes the folder's mark, since [a folder without one now counts as a copy](bugs/backup-from-before-the-mark.md). It writes a valid one.

**Checked**, by reading only, by a tester who did not write it. The origin starts in the same state as before, and no assertion has changed.

## Twenty minutes for the simulations

`make test-go` gives `internal/simulation` and `internal/publishing/precision` 20 minutes each, where Go's default gave them 10.

**Checked**, by reading only, by a tester who did not write it. That limit is looser, but it is the runner's. The simulations' own limits are in simulated time, and they, the workloads and the seeds are the same.
A test that hangs still fails. A change that doubled the simulations' use of CPU might now pass.

## The audit's answers from a relay that has moved

The new scenario `moving-relays` first failed `forward` and `scan`. It has two processes under one name, and the recorder put all that a `Reader` got from either down to the old one.
`whichOf` now goes by the address that answered. If both answered during one lookup, that lookup's rows under their name are left out of the record.

**Checked**, by reading only, by a tester who did not write it. The recorder was wrong: it charged one process with another's answers. Only this scenario has two nodes of one name, so all others record what they did.
Here both processes are still swept at their own addresses, and held to every checker. Two things go unchecked.
The rows that are left out are not counted, and escape `published` and `fresh` as well as `forward`. And nothing holds the two processes to one order, since [P73](../audit/promises.md) takes them for two hosts.

Both gaps have since been narrowed. Those rows are now recorded under a host that stands for either process, and escape only `forward`. And the new process is held to all that the old one had answered before the move.
[docs/audit.md](runs-of-the-audit.md#a-relay-that-has-moved) says why the two are not held to one order after that.

## Other changes since b3ea31e7

**Checked** up to 4bb8f5f5 by a tester who did not write them. Only the mutant was run.

| what changed | verdict |
|---|---|
| The mutant `new-share-spent-at-once` names `TestLateBytesFitWheneverTheyCome`. | It plants the same bug, and fails 12 of that test's 16 cases. `TestASuccessorLeavesRoomForANodeThatRanAhead` is unchanged, but passes with the bug, now that a successor also [leaves room for late bytes](bugs/late-resends.md). |
| `TestRedeleteTakesADeleteThatWasMadeBetweenAnExportsPages` gives a call a new deadline after the test has paused it. | The test was wrong: its own pause used up the export's patience. The origin now has one minute, where the export gives two. The assertions are the same, and an export that ends early now fails the test at once. |
| The audit's `fresh`, `deleted` and `late` skip answers from before `BoundSince`. | That is zero but in the new `lower-bound`, which begins with the bound off. There it is set only once all origin nodes have restarted and the cluster has recovered, so the time of the change itself is not checked. |
| The audit's number of partitions is a variable. | It is still 12 in every older scenario, and their draws are the same. |
| The tests of `budget` and `group` have new switches, and `catchUp`, `restoreAndAccept`, `dropTombstones` and `rescueFromExport` were split up. | The switches are off in older tests, which take the same steps. |
| Four tests lost the mark of an open bug, and `TestANewClusterLosesTheRowsThatANewerCopyHadDeletedAndForgotten` has one more check. | Stricter. |

## A liar sums its subscription

The simulation's `lie` puts a false mark into a subscription. It now makes [that message's checksum](bugs/flipped-position.md) again, as a liar would. Otherwise the lie would be refused as damage, and never judged.
No assertion has changed.

**Checked** by a tester who did not write it, with a build that panics when it refuses a subscription as damaged. The liars' tests pass on that build, and panic without the new line. So the lies are judged, as they were.
The other tests that edit frames on their way were read: none edits a subscription's summed fields, and impostors send no sum.

## A disk's tail against a later leader's row

One case of `TestALargeRescueFromADiskIsJudgedAsASmallOneIs` asked that such a row be taken. It now asks for [doubt](bugs/backup-taken-for-an-election.md).

**Checked** by a tester who did not write it. The old case was wrong: a history that began from a backup has the same terms and versions, and taking its row undoes an acknowledged publish.
With the old rule put back, the changed case and `TestAHistoryFromABackupDoesNotOutdateADisksLastPublish` both fail. The case still asks for one exact verdict, in all three states, and the other five are the same.

## Other changes since 4bb8f5f5

**Checked** up to bec7faac, by reading, by a tester who did not write them. Beside those two, test files have only gained tests, helpers and imports. No mutant, scenario or checker has changed, and every mutant still applies.

## Two unanswered writes of the same bytes

The audit's `override-intact` 3417134 failed `durable` for one rounded row, which two trainers had sent the same bytes with no answer. One sent them at 28.74 s, while publishes were among those that the override would lose.
The other sent them at 29.43 s, after two origin nodes had been killed. The checker put the value that hosts served down to the later write, and so took it for safe.

**Checked** by a second tester, from the record: the checker was wrong. The value's version ends in 005. In the same partition, the versions that end in 004 and 006 were acknowledged at 28.72 s and 28.77 s.
So it was the first write, and no origin node published anything without a quorum.

The first tester's change excused a value if any unanswered write of its bytes had been sent during a loss. **That was not as strict.** It also excused a value with a version from after the override,
and counted a write from a writer that had been replaced. The second tester shut out both, and so the checker now excuses only what it would have, had the later write not been sent.
`TestAValueThatWasOnlySeenMayBeLostIfAnyWriteThatCanHaveMadeItMayBe` has ten histories. The old checker fails one, the first change fails two, and the mended checker fails one or more without its test of the table, the bytes, the answer or the loss.

## A lost publish that is prepared anew

`TestARegionThatIsKilledAsItServesALostPublishDoesNotGoBackward` skipped if a relay had given up waiting for its disk, and so could check nothing on a slow machine. It now prepares the loss again.

**Checked** by a tester who did not write the change: it is as strict. The faults and assertions are the same, and a failed assertion is never tried again. A relay warns at most once a minute, but each try restarts it, so no warning is missed.
With relays that always give up, it failed after 77 tries, where it would have skipped. It passed 15 times of 15 on loaded cores.
Two things are looser, and no assertion rests on them: its nodes run without the race detector, and the checks after the kill have a patience of their own.

Neither form is sure to fail without the fix, since the save of each second can come before the kill. With relays that do not wait for their seals, the new form failed in 2 runs, passed in 3, and was stopped in 5 that had no verdict after 35 s or more.
The old form failed in 1, passed in 2, and was stopped in 3.

## A host that had the previous test's weights

`test_weights_are_tagged_in_each_format` failed in one run of the suite, once rows [waited for their seals](bugs/served-before-it-is-noted.md). It shares its tables with an earlier test, which leaves 12 weights in each.
It loaded as soon as the origin had acknowledged its own 35, and so assumed that the host had them too, which nothing promises. `load_dense` rightly refused the 12.
It now waits through that one refusal, and fails on any other as before. With relays that take 80 ms more for each save, the old form failed in all four formats, and the new one passed twice.

**Checked**, by reading only, by a tester who did not write it. The old test was wrong. All four failures were in its first wait, and the 12 weights are those of the last module that `test_an_import_lists_the_layout_that_a_mirror_would` imports.
A mirror's `close` promises two origin disks and no host. The limit of 60 s, the weights and their tolerance are the same, and a host that keeps the 12 still fails it.
**At first it was looser in one place:** the second wait also let the 12 pass, though the only host had served the 35 by then, and would have gone backward. Now only the first wait does.

## Other changes since 4cd5e455

**Checked** up to 347add44, by reading, by a tester who did not write them. No mutant has changed, and `TestEveryMutantAppliesAndNamesATest` passes.

| what changed | verdict |
|---|---|
| `TestNoHostGoesBackwardAfterItsRegionLostPowerAsItServedALostPublish` lost the mark of an open bug, and its origin now seals. | Its faults and checks are the same, but its world is narrower, and the fix rests on that. It is fair, since every real origin node offers a key. With an origin from before there were seals [the bug remains](bugs/served-before-it-is-noted.md), and this test no longer shows that. |
| Simulated relays save seals ahead of a frame, and doubt them after a start. A failure to read marks is fatal. | It follows the product, and no check has changed. The simulation does that saving itself and in no time, so only the tests of `link`, `regional` and `e2e` show that a real relay waits. |
| `TestARestoreDrillKeepsAwayFromTheLiveCluster`, `TestAMemberFromAnotherFutureOfItsTermTakesNoEntry` and `test_a_wrapper_that_calls_no_hook_is_not_published_half_way_through_its_step` lost the mark of an open bug. | Stricter. Their bodies are the same. |
| `TestFaultsWithRedoLogs` and `sealedRegion.step` were split up. | The same steps, seeds and checks. |
| The group's simulated nodes have a `RenamingEntry`. | It follows the product. It draws a term's id only when it is used, and no check has changed. |
| The audit holds a moved relay to its old answers, records rows from either process, and asks gRPC health. | Stricter. Its new switches are off in older scenarios, and the plant for `readyz` is the same. |
| The audit's `durable` allows for [two unanswered writes](#two-unanswered-writes-of-the-same-bytes). | Looser only for a rounded value from before any override, whose very bytes an unfenced writer had sent during a loss with no answer. A record cannot tell that from a value that may be lost. |

## A rate in small letters, and a multipath listener

- `TestMistakesNameTheFieldAndTheFix` expected `10mbps` to be too small a budget, which was [the bug](budgets-by-default.md#rates). It now gives `10kbps`.
- `TestASiteThatIsGivenNoNetworksServesACallerThatNothingPlaces` asserted another bug. It now expects the refusal.
- `TestOnlyACallerThatKeepsTryingIsBlockedAndOnlyForAWhile` made its own listener. Where the kernel has multipath TCP, Go gives it such a socket, which takes no filter, and the test always failed. It now listens as a node does.
- `TestAHostThatHasHeardFromNoRelayKeepsItsCallersWithinTheBudget` expected a probe from an unlisted subnet to be served. Its file now has `networks`.
- `TestDedicatedRelaysDoNotSublease` held an exception that served only peers of an older protocol. It now expects them to sublease like any relay.

## Changes since 8be687e0

**Checked** by a tester who wrote none of them, commit by commit: every test, transcript, lab scenario, part of the audit and mutant that was changed or deleted, up to b15cc472.
That includes the four above. The authors' own lists end the entries on [restarts](one-rule-for-a-restart.md), [frozen clocks](frozen-clocks.md), [cold starts](witnessing-a-cold-start.md),
[rescues](no-guess-between-histories.md), [the mirror](copying-at-safe-moments.md), [expiries](every-publish-expires.md), [older peers](one-version-at-a-time.md), [imports](importing-what-the-files-say.md) and [the lab](a-faster-lab.md).
The check was by reading, except where a run is named. The whole set of mutants was not run again.

### Weaker, and made strict again

Most were of one kind. A cold start now stops everything, so a test of some later defence passes without reaching it.

| test | what it had lost | now |
|---|---|---|
| The controls of `TestNoHostGoesBackwardAfterEveryCopyThatKnewIsGone` and `TestNoRelayGoesBackwardWhileTheOnlyHostThatKnowsIsOutOfReach` | Their origin feeds nobody now, so they no longer showed that one folder, or one host, is enough. That still matters after a false `resume`. | They are back as `TestNoHostGoesBackwardOnAResumedBackupWhileOneFolderKnows` and `TestNoRelayGoesBackwardOnAResumedBackupWhileAHostKnows`. Each fails without that folder or host. We guessed that they guard `replica/doubts.go`, but both pass with its doubts and claims taken out. |
| `TestOneRelayKeepsARestoredOriginFromAcknowledging` | The wait for the absent relay stopped publishes, whatever the present one's seal did. | The origin is resumed before that relay starts. |
| `restoreAmidFaults`, in the simulation | It resumed any origin that still waited, which would hide a wait that should end by itself. | It resumes only in place of emptied relays, and within the old time. |
| `TestImagesThatAreSavedAmidOverridesHideNoChange` | It was deleted with its file. But an image still has to keep what the group has changed, and no case of `TestASalvagedRowIsJudgedFromTheFork` saves one amid writes. | It is back with its 40 seeds, and requires every changed row to be a conflict. It fails if an override does not note the last write before it. |
| `test_a_thread_that_ends_during_a_collection_crashes_no_look_at_its_stack` | It was deleted when the mirror stopped reading other threads' stacks. 2dbdbea7 reads one again. | It is back as `test_a_thread_that_ends_during_a_collection_crashes_no_look_at_a_stack`. Without `gc.disable` it had not ended after 100 s. |
| `TestAnOlderTombstoneHidesNoDeleteThatALostOriginKnewOfOnlyFromAnImport`, and the end of the test before it | They were deleted, and a property with them: after an older salvage had brought deleted rows back, `redelete` of the newer one did not count them. | Both are back, with [a fix](no-guess-between-histories.md#a-delete-that-was-only-imported). `redelete` must fail until the operator chooses. |
| `TestExactRowsPayNothingForGrids` | It summed three samples, so a gain in one could hide a loss in another. | Each has its own size, measured again on 8be687e0. The 10.67 of the test of abbreviations was confirmed there too. |
| `test_a_signal_between_two_updates_loses_neither_or_says_so` | A second `close` no longer had to succeed. | It must again, wherever the first does. |

### Weaker, and left so

| test | what changed | verdict |
|---|---|---|
| The three tests that an open update holds back no other tower | The other tower had to be published. Now it waits, and then the trainer gets an error. | Less availability, and no wrong answer. It follows from one safe moment for the whole mirror. [trainers.md](../docs/trainers.md#safe-moments) now says so. |
| The audit's `override-intact` | Its trainers are stopped while the disk returns and crashes. | A lighter workload. `rescued` excuses no row, which needs `--doubtful take`, and that is right only if no trainer has run. `lost-history` still has a member return under load, but nothing audits a merge of its rows. |
| The audit's operator | It resumes for a relay whose folder was harmed at any earlier time in the run. | A later, needless wait for that same relay would pass. A wait for any other still fails. |
| The mutant `new-relays-import-unconfirmed` | A test of the stages catches it, and no longer a host that goes backward. | Narrower, since a restarted host no longer rests on its relays. |
| The cases of rolled-back machines, and of a crash before a save | Deleted. | They were expected to fail, and are now [outside the fault model](../docs/guarantees.md#fault-model). Their controls stand. |

### As strict, or forced

- **The lab.** `host-restart` has the three limits of `restart-behind-relay`, and keeps `dropouts`. No other scenario's file has changed, so `clock-step` and `tangle` keep theirs. Only `cost` judges a sample.
  A seed gives other rows than before, from the same distributions. The lag that is now `void` is the one that the tests of `stage` already excused.
- **Seeds.** `TestFaultsWhileLongMessagesGoInParts` lost a draw with the flag that it chose, and worlds with seals begin with a cold start. So their seeds play other faults. No list of seeds has changed.
- **Deleted tests and mutants** are otherwise of removed code: the quick restart, the mark on folders, the records for merging, older peers, adopted towers, and reads of the model by the mirror's thread.
- **Steps that were added,** such as `resume`, `reopen`, `--from`, a choice for rows in doubt, a stamp or a forward pass, are those that the new rules ask of a user. The rows that are checked are the same.
- **Lanes** ask each test program for its tests, examples and fuzz targets, and a target's job runs its seeds. Every test under a build tag matches its suite's pattern, and every Python file is found.
  The race detector covers the same packages, from the same four cores up. Two things differ: the runner's timeout is 30 minutes for a test, where it was 10 to 60 for a package, and nodes under the race detector mostly run with `GOMAXPROCS=4 GOGC=400`.

## Changes since b15cc472

**Checked** up to 29539f51, by reading, by a tester who wrote none of them. The commits that only rename were left out. No test or scenario was deleted, and no limit or seed has changed.

| what changed | verdict |
|---|---|
| `TestASiblingFillsALinkWhoseWayBackHasATenthOfItsBudget` and `TestTwoRelaysStillFillTheLinkWhileRelaysForNewShardsAreListed` run on cores of their own. | The same assertions under **easier conditions.** They no longer ask that a relay on busy cores fill its link behind a narrow way back. The product was not changed. |
| The operator in `group`'s simulation of rescues passes over a row whose relation is `Unknown`. | The same rows: they were `Superseded` before. |
| Five end-to-end tests of rescues run `resume`. | Forced: their origin restarts while its region is cut off. They check the same rows. |
| `TestAHostThatHasHeardFromNoRelayKeepsItsCallersWithinTheBudget` lists its probe's network. | Forced, since a caller that nothing places is refused. |
| Senders in `freeze`'s tests boot again with each incarnation, and a thawed node in the simulation has a second caller. | The same expectations, and the second is stricter. |
| The mutant `old-claims-witness` quotes new text, and the audit's `override-intact` was split up. | The same bug, and the same steps. |
| Slow linters run beside the tests. | The same seven targets, and each still fails the run. |

## Two tests that went with their code

**Checked** by reading, by a model that wrote neither change.

| deleted | replaced by | verdict |
|---|---|---|
| `TestRelaysThatHaveNeverRunWitnessANewCluster` | `TestRelaysOnEmptyFoldersAreNoWitnessesThoughTheLogHasNeverSeenThem` | The old one demanded [bug 124](bugs/124-empty-relays-as-witnesses.md). The new one has the same steps and compares the same rows, but requires that status names the empty folders, and then runs `resume`. It asks for less availability. |
| `test_a_reader_makes_new_connections_after_an_interrupted_lookup` | `test_no_code_of_grpc_runs_where_a_signal_could_interrupt_a_lookup` and `test_a_reader_answers_after_lookups_that_were_interrupted_at_random` | The old one required a redial, which the fix of [bug 233](bugs/233-interrupted-lookups.md) has removed. What a user needs of it is that the reader answers again, which is now asked after many interrupts, and not one. |

## Changes from 370bc3c3 to f3198efd

**Checked** by reading, by a model that wrote none of them. No limit or seed has changed, and `lanes` is untouched.
No skip was added: CI skips the same 18 tests. Each new expected failure runs, and must fail with its own symptom.

| what changed | verdict |
|---|---|
| The audit's `eraHadBegun` | As strict. It acts only on a write that was sent after an override had ended and the row had been seen in that era. Such a write is now judged like any other, and so by the checker `order` too. |
| The audit's `importSetAside`, `restoreBehindBacklog` and `readTensors` were split up or moved. | The same steps, in the same order. |
| The audit's upgrades begin from 172943cd, and not 09d9d624. | Another case. The stored folders of 09d9d624 are still opened in `e2e`, but not under load. |
| The false entry for `absent` takes more kinds of row. | The same breach. The one for `expired` had the same flaw: see [527](bugs/527-planted-beside-nodes-that-stand-by.md). |
| `TestALostEditIsUndoneThoughNoOverrideIsNeeded` runs `resume`, and a slow copy in `TestEachRemedyForSuchAFolderWorks` needs `--ignore-times`. | Forced by bugs 124 and 432. The checks are the same, and they ask for less availability. The S3 test uploads `.metadata` last, and gains the other order. |
| The import in `TestAnOpeningShutsOutEarlierRequestsAndStarvesNobody` reads after it opens. | **Narrower,** as the rule is since bug 135: an opening that neither reads nor publishes shuts nothing out. Both of those have a test on a real origin. |
| Three tests of the ledger take a completion's version from an empty opening, and one logs a registering term. | That is what the product does. One also requires that the log's own completion is proved. |
| `TestAnExportOfAMomentInTheFirstImportDeletesNothingUnasked` kills a real import. | Another case, with more checks. The old one is kept as `TestAnExportOfAMomentInATrainersFirstLoadDeletesNothingUnasked`. |
| The simulation makes its plan after its options, and takes the bound from those. | The plan draws nothing, so each seed plays the same faults. |
| Three mutants quote new text. | The same bugs. |
| `TestKeepingARegionsRowsDeletesNoneThatTheBackupHas`, `TestPublishesToABackupDoNotProveALostRelease`, `TestASiblingFillsALinkWhoseWayBackHasATenthOfItsBudget` and `TestAFreezeIsSeenThoughTheOtherMembersRestartMeanwhile` | Stricter. |

## Changes from f3198efd to f99573ec

**Checked** by reading, by a model that wrote none of these. No limit or seed has changed, and no skip was added.

| what changed | verdict |
|---|---|
| `TestARegionThatASilentNeighbourMayFeedPacesALoad` became `TestARegionThatASilentNeighbourFeedsPacesALoad`. | Its input has the report that the fix of bug 523 passes on, and it asserts more. A simulation shows that the report arrives. |
| `TestARegionThatIsRemovedBeforeItsSwitchComesBackAsANewOne` became `TestARegionThatIsRemovedBeforeItsSwitchGoesOnWithIt`. Two more tests of the catalog expect an inherited release to be pending, and not live. | The old ones demanded a switch before readiness, which is bugs 533 and 542. The new ones pin both fields. |
| `TestARegionWithNoChosenReleaseMovesNoRunningReader` became `TestARegionWithNoChosenReleaseConfirmsNone`. | The old one demanded bug 532. What it guarded is now in `TestAModelWithNoChosenReleaseKeepsItsLastAndHoldsNoOtherBack`, which its mutant names. |
| `TestAFreezeIsSeenThoughAnotherMemberWasFrozenToo`, `TestALossIsSeenThoughItEndsInTheSecondOfTheSnapshot`, and both clients' tests of a reader that reaches no relay | Each keeps its old case, and gains some. |
| `test_noise_that_stays_on_through_a_step_is_not_published` requires a refusal, and its noise has a seed. | It still fails if any noisy weight is copied. |
| The fixture `brief_doubt` is gone, and several tests are no longer expected to fail. | Stricter. |

**Arguments that no fix exists.** None of the four moves a bug out of the known issues. Those of bugs [130](bugs/130-frozen-origin-node.md) and [134](bugs/134-waits-again-after-a-resume.md) hold for today's evidence, and each names an untried fix with more.
That of [124](bugs/124-empty-relays-as-witnesses.md) holds only if the hosts have lost their folders too, and leaves a refusal. That of [128](bugs/128-resume-lets-a-host-go-backward.md) leaves a resume that gives every row a new version.

## Changes from 4783cbfe to bbf1eae2

**Checked** by a model that wrote none of them. Comparing the names of the two commits' tests shows 27 that are gone: 16 of the old rule for late writes, one of the ledger, and ten of Python, five of which were expected to fail.

### The old rule for late writes

[Tickets](tickets.md) replaced it. Three of today's tests below are **new**, since the progress of several pipelines had lost its exact cover. The simulation allows a call eight rounds, and has only four calls for each writer.
The first two fail if another write can refuse a second copy, and the third if that copy loses its ticket.

| removed | it asserted | today |
|---|---|---|
| `TestWritersThatDeleteEachOthersRowsClearTheirBacklogsInAFewRoundsEach` | Eight writers with 32 batches each all land within 24 rounds, beside a near writer that deletes their rows. | **New:** `TestWritersThatDeleteEachOthersRowsClearTheirBacklogsWithTheirSecondCopies`. It allows two rounds. |
| `TestWritersThatWaitForEachOthersDeletesGoByAge` | Two such writers land within five rounds. | The first case of that test. Nobody waits now, so age plays no part. |
| `TestBatchesThatCannotLandOvertakeNobody` | A delete behind a refused batch keeps no write out, and both pipelines land within five rounds. | **New:** `TestBatchesThatCannotLandKeepNobodyOut`, in two rounds. Such a delete may now cost a first copy, on purpose: see `TestARequestThatIsRefusedStillOvertakesOthers`. |
| `TestADeadTrainerHoldsUpOnlyDeletesOfItsRowsAndOnlyBriefly` | It holds up only deletes of its rows, briefly, and does not land over one. | **New:** `TestADeadTrainersTicketHoldsUpNobodyAndRanksBelowLaterDeletes`. |
| `TestASlowTrainerThatSharesAHotRowIsNotStarvedAndNeverLandsOverIt` | On paths of 1 ms to 15 s, the first copy is refused, and the second lands and yields. | `TestASlowTrainerThatSharesAHotRowLandsWithItsSecondCopyAndItsTicket`, on the same paths. It repeats each 100 times, and not 1,000. |
| `TestASlowTrainerIsNotStarvedByDeletesAndNeverLandsOverOne` | Beside deletes it needs at most three copies, and never undoes one. | That test's case of deletes allows two. `TestABeatenRowIsPutBackUnderTheNextVersionAndItsRetryGetsTheSameAnswer` checks that the delete stays. |
| `TestASlowTrainerNeverYieldsToTheCreationOfARowAndIsNotStarvedByIt` | It yields to no new row, since a host may have said "not found" at the version that it would be given. | A beaten write now has a version of its own. `TestNoWriteIsAcknowledgedAtAVersionAtWhichItsRowWasNotFound` checks the promise on a real origin. |
| `TestASecondCopyNeverYieldsToADeleteAndSeesWritesOfTheSameBytes` | A delete refuses a second copy, and writes of the same bytes take new versions meanwhile. | Neither applies. Their purpose is in `TestARowThatKeepsItsBytesKeepsItsVersionAndStillBeatsAnOlderTicket` and `TestASlowRequestLandsOverNoLaterWriteOfTheSameBytes`. |
| `TestEveryWriteThatASecondCopyMayYieldToIsRewritten` | The same rewrites, at random, and that their record is forgotten. | Rewrites are gone. `TestWritersThatShareRowsAreOrderedThroughFaults` draws rounded tables with two values, and `TestAFloorOrANewTermEndsTicketsAndTheirClaims` checks the forgetting. |
| `TestSlowRequestsHaveNobodyRewriteRowsThatNobodyShares` | A slow request gives no other row a new version. | `TestARowKeepsItsVersionBesideASlowRequestForOtherRows`, and the stricter `TestContentionForOneRowGivesNoOtherRowANewVersion`. |
| `TestAYieldedRowIsNeverOrderedBeforeItsWritersEarlierBatch` | A writer's second batch never ranks below its first. | `TestAPublishInheritsTheRankOfItsWritersEarlierOne`, and the simulation's check that a writer's versions never fall. |
| `TestARefusalExcusesNoRequestThatWasSentBeforeIt` | Both copies of a killed trainer's request are refused. | `TestATicketExcusesNoCopyThatWasSentBeforeItAndIsNotRenewed`. |
| `TestARaceForRowsExcusesNoRequestFromBeforeAnOpening` | An opening and a read shut out a second copy. | `TestABarrierShutsOutEarlierRequestsEvenWithATicket`. |
| `TestAnOpeningShutsOutEarlierRequestsAndStarvesNobody` | They shut out only that table's requests, once, and the next import waits for the second copy. | That test, and `TestConstantComparisonsStarveNoSlowTrainerAndWaitOnlyBrieflyForADeadOne`. It is now the third copy that gets through. That is slower, and as safe. |
| `TestAReadWaitsForADeadTrainerOnlyUntilItsSecondCopyCannotLand` | That wait ends if the trainer is dead. | The same test's case of a killed trainer. The barrier that is then raised shuts its copy out. |
| `TestAReadWaitsForAStalledRequestThatHasJoinedTheLog` | A read waits until such a request has been answered. | The wait moved to package `intake`: `TestAReadGoesOnOnlyOnceAStalledRequestHasBeenApplied`. |

### Runs and checkpoints

| removed | it asserted | today |
|---|---|---|
| `TestATableKeepsItsRunsUntilTheyAreReplacedOrRolledBack` | The ledger lists a table's runs, and a replacement or a rollback ends them. | A table has one run, in the catalog: `TestARollbackBringsBackTheRunOfItsRestorePoint`. It is stricter, since a rollback must bring the earlier run back. |
| `test_a_fixed_seed_is_refused_after_a_rollback_into_its_run` | What its name says. | `test_a_rollback_into_a_run_accepts_its_checkpoints_and_no_seed_or_later_run` has all its steps, and two more checks. |
| `test_a_table_is_refused_though_the_origin_lacks_the_rows_of_its_excerpt` | One row at the origin is enough to refuse a seed. | `test_a_table_is_refused_though_the_origin_has_only_one_of_its_rows`, with the same body. Excerpts are gone. |
| `test_fresh_weights_resemble_no_others_though_their_columns_begin_alike` | The test of signs is not fooled. | That test is gone. Seeds are refused in `test_other_random_weights_are_refused_and_an_older_checkpoint_is_not`. |
| `test_checkpoints_from_before_and_between_mirrors_are_of_their_run` | A checkpoint from before the first mirror is accepted, and so is one that another process has trained with no mirror. | `test_a_job_may_load_train_and_save_before_it_attaches` and `test_a_checkpoint_from_between_two_mirrors_is_of_their_run` cover the first, where the saving process attaches. **The second is reversed** by `test_a_checkpoint_of_a_fork_that_no_mirror_has_had_is_refused`. That is the stated price of [proofs](proof-of-descent.md), and the changelog and the known issues have it. |
| `test_a_loaded_reader_that_is_not_refreshed_refuses_at_the_bound` | What its name says, in C. | The case `expired` of `test_neither_towers_nor_rows_are_handed_over_past_the_bound` runs the same check. |
| `test_a_checkpoint_is_accepted_though_a_copy_of_the_live_model_was_trained_with_no_mirror`, `test_a_checkpoint_is_accepted_though_it_was_trained_with_no_mirror_after_a_load_by_hand` | Expected to fail: both were refused. | The refusal is now demanded, by the cases "its copy" and "its weights" of the test of forks. |
| `test_a_checkpoint_is_accepted_though_its_run_was_first_published_without_a_name`, `test_a_checkpoint_is_accepted_though_its_moving_average_was_published_first`, `test_a_checkpoint_is_accepted_though_a_table_was_frozen_in_the_first_ones` | Expected to fail, likewise. | Only one of their four cases was kept, in `test_the_checkpoint_of_a_model_is_refused_if_only_a_copy_of_it_was_ever_mirrored`. The **new** `test_one_replace_lets_in_a_run_that_was_saved_with_no_mirror_though_others_published` has the others. It checks that the refusal changes nothing, and that its remedy works. |

So five expected failures became demanded refusals. Those programs are still refused, and the known issues say so.

### The audit, the lab and the lanes

Nothing in `lab` changed. `lanes` only gained a package and three timings.

| what changed | verdict |
|---|---|
| `published` allows a put-back. | **Weaker than the rule, and made strict.** A loser with no answer was never used up. It excused any number of put-backs, and its own value could still be served afterwards. In an exact table it now takes the version before the put-back, if no other write can be the loser. Both plants passed before, and are in `TestAValueMayComeBackOnlyJustAfterAWriteThatOverlappedItsOwn`. With several possible losers, none is used up, since that would need a matching. |
| `absent`, `export`, `durable`, `rescued` and the check of rollbacks pass over a write that may have been beaten. | Forced by put-backs. The write must overlap another writer's that landed first, and no answer may have had its value. Each check still holds the row to every other write. |
| The plain client takes a reading from each answer. | It follows the manual of `4783cbfe`, which asks for the last reading. No checker changed. |
| Nodes run with no capabilities in every scenario, and the checker `killed` is new. | Stricter. The origin goes unread only in the new scenario. |
| In `lifecycle`, a rollback over eight or more loads may ask for `--force`, and an export of such a time may lack its receipt. | Looser, but only to a limit that the manual of `4783cbfe` states: 16 openings and closings. Eight loads are 16. The rows are compared as before. It may ask or not, where the product asks only if it would delete rows. |
| `lifecycle` begins with 70 loads on each side of a backup. | More is covered. The later rounds draw other steps from the same seed. |

### The guarantees

| what changed | verdict |
|---|---|
| A version may be that of a put-back. | As agreed. The section on shared rows adds promises, and the sentence on late publishes is unchanged. |
| The same bytes no longer take a new version after contention. | Stronger. |
| No call of a ranker ends with a tower or a kept row past the bound. | Stronger. |
| The fault model lost the plain `Publish` in a freeze, and the incomplete salvage. | Stronger. |
| "What nothing records" lost the checkpoints of other runs, and gained a model that is reset by hand. | **Weaker.** `4783cbfe` refuses such a model, so there is evidence. It is now the open [bug 1750](bugs/1750-reset-model-replaces-the-live-one.md), with an expected failure. The behaviour has not been restored. |

## Earlier easings, judged again

A reading of the whole journal listed 27 tests, checkers and promises that had been eased before `4783cbfe`. A model that made none of those changes judged these.

### Made strict again

| what was eased | now |
|---|---|
| The audit allowed any number of resumes once an origin node had restarted. | It counts starts and elections in the nodes' logs, and allows one further resume for each election of the group and each life of a member. `TestOneRestartExcusesNoLeaderThatResumesInALoop` gives 20 resumes, of which 19 further ones were excused, and five are now. |
| The audit's sweeps and scans sent a revision in every scenario, because `together` had read `base` while it was not live. | They send none until the scenario plays releases. So a ready host must again serve `base` to a plain caller. While releases are played they still send one, and only other tests check the lease of a switch. |
| `test_each_remedy_gives_the_trainers_scores` passed over any `ValueError`. | Each case has a cluster of its own, and no `ValueError` is excused. It also runs with the real checks of runs and options. |

With those changes and the stricter put-backs, `cold-starts`, `chaos-direct`, `restore-host` and `releases` held on seed 175001, in one run each, with 1,647 put-backs. The other scenarios were not played.

### Eased for a good reason

| what was eased | why it may stay |
|---|---|
| `torchrec_accepted.py` waits through a refusal. | It passes over only the refusal of an earlier case's options, which is right until the new receipt arrives. The scores and the time are the same. |
| `snapshots` completes `base` first. | Otherwise an import must ask before it deletes, as the manual says. |
| `converge` makes up three reads of a silent partition. | It judges the same values. How fast the origin answers is not its subject. |
| `durable` passes over a backup's row under a resume's version. | Only if the write that came back may have been lost, and nobody has published that version. `TestALossOrAStepBackwardIsCaughtAfterAResume` plants the neighbouring cases. |
| Two tests of rescues wait past a load's last moment. | That moment has its own expected failure, `TestASalvageWithALoadsLastRowProvesItsReceipt`. |
| `TestARestoreThatIsKilledBeforeItsSwitchServesNoOtherRelease` stops its host. | A host may answer from the empty cluster until it hears of the import, within the bound. |
| The promise on unchanged rows excused contention anywhere in a table. | Tickets took that clause out. |

### Still weaker

| what was eased | verdict |
|---|---|
| `crowd`, `slow-origin` and both overloads warm their memory first. | Nothing shows that the old form was wrong: a new machine is an ordinary place to start. Nor is it shown that warming helps. They were not played without it, since the check had two cores. [The results](../docs/results.md#overload) now state the condition. |
| `origin-overload` has no timeout, a usual load of 0.3 for 0.5, and a longer run. | The burst is the same, at three times the best rate. With a timeout, no origin that serves in order could fail no row, so that limit was wrong. But the old form also found that the origin did not recover after the burst, and nothing tests that now. It needs six cores, and was not played. The results state these conditions too. |
| `TestAFillsTailNeedsNoBacklogAndEndsInForwarding` publishes once during the fill, and not twice. | The old form was run again, and fails in all three cases, only because "its tail outgrew its catch-up". Each publish rewrites the table, and a tail that takes more bytes than its fill is given up by design. So the demand for no setback was wrong, but the workload need not have gone. With one setback allowed, the old workload passes every other check. It is yet to be added as a second case. |
| `tangle` excuses Asia's relays. | Its faults keep five minutes of rows from relays that are ten behind, so they must refuse at the bound, and the strict form was wrong. But the excuse lasts for the whole run, since the lab cannot excuse a node for a span. It was not played. |
| The mirror's tests on a GPU attach only to an empty origin, and `lifecycle` lets one command ask or not. | Less is covered. The first needs a GPU, and the second a model of receipts that knows more. |
| The three tests of a cold start demand the wait for a dead relay. | They stay until that bug is fixed. It has an expected failure. |

**Not reached,** but [judged later](easings-judged-a-second-time.md) with those above: the larger layout and the timing of rows in the runs at scale; the audit's `readyz` and `partial`; the lab's restored deletes; the options that most PyTorch tests patch out; the two tests of memory and garbage;
the expected failure of bug 113; the tests of the relay's log; the five tests on cores of their own; the longer waits and the surviving mutants of [bug 304](bugs/304-failures-that-were-discarded.md); and the earlier additions to promise 4, the fault model and the manual.
