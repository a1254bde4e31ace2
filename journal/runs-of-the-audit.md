# Runs of the audit

The audit records what clients send and get back while nodes fail under load, and checks the record against [the promises](../audit/promises.md).
It is in [audit/](../audit/README.md), and was written from the documents and the `.proto` files. The newest run is first, apart from [the whole audit at `ce1d27e0`](the-last-proof.md#the-audit).

## Most of the audit at 74a9892c

This was the first long run on the rebuilt code, with seed 70110, and seven scenarios at a time on 14 cores. **Of 108 scenarios, 78 were played and 77 held,** in 2,470 faults and 1.09 billion rows checked.
They include `lifecycle`, `together`, `rollbacks`, `releases`, every change of relays and nearly every rescue, and both upgrades from `cce6a6c3`.

`snapshots` failed, and the scenario was at fault. It went back to an export of a table that only plain publishes had filled. Since [receipts](receipts.md), an import refuses to delete rows for such an export, and published nothing.
The scenario now runs `release complete base` first, as the manual says. Someone else read that change, and found it as strict.

The commit lacks the last five fixes: bugs 1140, 1150, 1151, 1160 and 1161. The other 30 scenarios were to run on the final code, but the machine then lost much of its time to its host, and the last tests needed all that was left. On `19f206ea`, with the same seed, the mended `snapshots` held, and so did `power`, `chaos-direct`, `tombstones` and `mixed-folders`. These 26 did not run:
`late-answers`, `python-rolling`, `full-disks`, `idle`, `region-returns`, `wandering-seats`, `plain-feeds`, `failing-disks`, `jumbled-links`, `jumbled-lopsided`, `four-regions`, `dead-hosts`, `odd-weights`, `late-resends`, `no-descriptors`, `forbidden-files`, `unlisted-hosts`, `lower-bound`, `odd-shapes`, `unstamped`, `large-layers`, `restore-and-wipe`, `clocks`, `standstill`, `audits`, `no-bound`.

For the same reason the mutants were not run, nor the lab's `storm`, `starvation`, `tangle` and `chaos`. Of the 331 mutants, 57 have run since the rebuild.

## The whole audit at f99573ec

Each of the 107 scenarios was played once on seed 171625, eight at a time on 14 cores, which were about 90% busy when sampled. The replays, and a few builds, shared those cores. That took 46 minutes.
The upgrades began from 172943cd. **98 held.** There were 3,443 faults, 1.27 billion rows were checked, and the fullest window was 98.3%. `planted` caught all 48 false entries.

| failed | how | trace |
|---|---|---|
| `together` | `hang`: a rollback was refused | [Bug 562](bugs/562-audit-rolls-back-into-a-rollback.md), of the audit. |
| `reshard` | `outage` 1,314 times, `hang`, and `partial` twice. Asia refused from 86 to 301 s | Status had no answer twice before any fault, and links then ran at about half their budgets. That looks like starved nodes, and is not proved. |
| `expiry` | `converge`: the origin did not answer for one partition at the end | A sweep of the origin took 12 s, though it pauses for only one in all. So that partition had one read after the end, with a limit of 1 s, and that failed. |
| `both-relays`, `resets` | The same | Not traced. |
| `islands` | The same, and `partial` 3 times | Not traced. |
| `call-off` | `partial`, once | A host at its bound refused a lookup that took 2.2 s, and the next one. The checker dates a refusal from the sending, and so counted over 1.5 s of them. The checker is unchanged. |
| `sublease` | `partial`, 11 times | The three that were printed are of hosts at their bound. Not traced further. |
| `crash-loops` | `partial`, once | A host near its bound refused because a clock had "jumped 0s ahead". The checker does not know that wording. Why the host saw a jump is not traced. |

Eight of the nine were among the 28 runs in which the audit got the fewest answers a second: 140 to 241, against a median of 337. `call-off` had 418.
**Each was played once more on the same seed, and all nine held.** Those cores were not quiet either, so the untraced ones stay failures.
`together` had the mended audit, but chose no point within a rollback. A variant of `rollbacks` that was made to choose one held.

Not run: the fixes that came after f99573ec, and any second seed. [The mutants](planted-bugs.md#a-part-of-them-at-f3198efd) and [the heavy tests](bugs/302-heavy-tests-that-failed.md) ran at f3198efd, and not at this commit.

## The whole audit at 370bc3c3

Each of the 106 scenarios was played once on seed 867224, five at a time on nine cores, which were about 95% busy when sampled. That took 62 minutes. The upgrades began from 09d9d624.
**103 held.** There were 3,365 faults, 1.38 billion rows were checked, and the fullest window was 98.5%.

| failed | how | cause |
|---|---|---|
| `restore-host` | 7 rows were not rescued, and 12 answers lacked a row | Like [497](bugs/497-merge-misses-a-publish-of-the-same-bytes.md) and [498](bugs/498-override-hides-which-tombstones-are-left.md), whose fixes came later |
| `restore-relays` | 12 rows were not rescued, and 1 answer lacked a row | The same |
| `planted` | The record held, and then the audit panicked | A plant needed a row with just two writes, and a run of 188 s had none. It now takes any row that no unanswered delete excuses |

`planted` ran that long because it waits for a window that is 97% full, and its fullest was 91.8%. That is [bug 527](bugs/527-planted-beside-nodes-that-stand-by.md).
With those fixes, `restore-host` and `restore-relays` held on that seed, and so did both upgrades from 172943cd.

## Some scenarios at 672c13b4, 1e4635ec and f88698e2

| commit | seed | held | failed |
|---|---|---|---|
| `672c13b4` | 847202 | `releases`, `rollbacks`, `two-models`, `restore-salvage` | `restore-relays`: 221 rows were not rescued |
| `1e4635ec` | 847202 | `together`, `wandering-seats`, `clocks`, `python`, `upgrade` | `restore-relays`: 3 rows were not rescued, and 65 answers lacked a row |
| `f88698e2` | 321069 | `override-merge`, `restore-salvage`, `origin-chaos`, `cold-starts`, `chaos-mesh`, `lost-history`, `elections` | `restore-host`: 1 row was not rescued |

The second failure is traced to bugs [497](bugs/497-merge-misses-a-publish-of-the-same-bytes.md) and [498](bugs/498-override-hides-which-tombstones-are-left.md). The third looks like 498, and was not traced.
With the fixes of those two, both seeds held, once each.

## The whole audit at 0a896ec2

Each of the 106 scenarios was played once, on a new seed, with 3,476 faults and flipped bits. 33.8 million rows were acknowledged, and 1.27 billion checked. The tester wrote none of the product.
**103 held, and three failed, one of them by the audit's own fault. None showed lost data, a wrong answer or a broken budget,** and the fullest window was 99.1%.

Up to 11 clusters shared 18 cores for 35 minutes, and those were 92% busy. A run took 158 s and 1.6 cores on average.
For the first six minutes `make mutants` took several of those cores, though it ran at idle priority. With `sched_autogroup`, that yields only within a session.
The 15 runs that began then had a lighter load than was meant, and some filled their links less. Among them were `sublease`, `together` and `clocks`.

| commit | held, with the seed |
|---|---|
| 0a896ec2 | `thin` 6602001, `reshard` 6602002, `together` 6602003, `releases` 6602004, `rollbacks` 6602005, `expiry` 6602006, `two-models` 6602007, `growing` 6602008, `rolling` 6602009, `sick` 6602010, `change-relays` 6602011, `change-in-chaos` 6602012, `replace-all` 6602013, `replace-ahead` 6602014, `call-off` 6602015, `storm` 6602016, `first-link` 6602017, `restore` 6602018, `override` 6602019, `override-stuck` 6602020, `override-early` 6602021, `two-disks` 6602022, `replace` 6602023, `one-down` 6602024, `bad-path` 6602025, `siblings-cut` 6602026, `halves` 6602027, `slow-link` 6602028, `round-slow-link` 6602029, `chaos-direct` 6602031, `chaos-mesh` 6602032, `power` 6602033, `reused-logs` 6602034, `tangle` 6602035, `falling-behind` 6602036, `both-relays` 6602037, `origin-chaos` 6602038, `sublease` 6602039, `take-back` 6602040, `resets` 6602041, `islands` 6602042, `tombstones` 6602043, `crash-loops` 6602044, `cold-starts` 6602046, `restore-hidden` 6602047, `restore-and-wipe` 6602048, `restore-unseen` 6602049, `restore-host` 6602050, `restore-relays` 6602051, `tables` 6602052, `budgets` 6602053, `restore-salvage` 6602054, `restore-import` 6602055, `restore-aside` 6602056, `restore-interrupted` 6602057, `restore-catalog` 6602058, `begin-again` 6602059, `newer-folders` 6602060, `lost-history` 6602061, `override-cut` 6602062, `override-loading` 6602063, `override-intact` 6602064, `override-merge` 6602065, `override-ahead` 6602066, `override-relays` 6602067, `bulk-delete` 6602068, `bulk-delete-chaos` 6602069, `snapshots` 6602070, `late-answers` 6602071, `python` 6602072, `python-rolling` 6602073, `clocks` 6602074, `full-disks` 6602075, `idle` 6602076, `elections` 6602077, `standstill` 6602078, `names-return` 6602079, `region-returns` 6602080, `upgrade` 6602081, `upgrade-in-chaos` 6602082, `audits` 6602084, `plain-feeds` 6602085, `flips` 6602086, `flipped-versions` 6602087, `failing-disks` 6602088, `jumbled-links` 6602089, `jumbled-lopsided` 6602090, `four-regions` 6602091, `new-tables` 6602092, `no-bound` 6602093, `dead-hosts` 6602094, `odd-weights` 6602095, `late-resends` 6602096, `mixed-folders` 6602097, `no-descriptors` 6602098, `forbidden-files` 6602099, `unlisted-hosts` 6602100, `moving-relays` 6602101, `reshard-in-chaos` 6602102, `lower-bound` 6602103, `odd-shapes` 6602104, `unstamped` 6602105, `planted` 6602106 |

Two old seeds were played too, in those first minutes. `jumbled-lopsided` 4402006 held, with every node ready after 84 s. `large-layers` 77101 failed. The upgrades began from 09d9d624.

### What did not hold

**`lopsided` 6602045 broke `hang` (P44), and that is [an open bug](bugs/narrow-way-back-again.md).** 70 s after the last fault, one region had just got back within the bound.
Then ten verdicts found each of its three healthy relays sick, for taking in too little. The region fell behind again, and refused until the writes had stopped. The run had 1.8 cores.
The seed held in one run at c7ff1788, with every node ready after 26 s. One run each does not show that the failure is new.

**`large-layers` 6602030 and 77101 broke `hang` (P44), and that is open.** All three regions of a mesh refused until the writes had stopped, with the origin's links about half full.
No node was found sick after the faults. Partitions kept changing their routes, 19 and 28 times in those two minutes, which is [a cause that was seen before](bugs/83-large-layers.md). No run has confirmed it here.
Both runs were short of cores. These had more, and are not counted:

| program | seconds until every node was ready, of 120, on 6602030 | on 77101 |
|---|---|---|
| c7ff1788 | 30 | 94 |
| 0a896ec2 | 86 | |
| that without 24c9545e, a new stream's first turn | 73, and 31 | |
| that without 85e9729e, the rank of a connection with no backlog | 38, and 119 | |

We first took it for a regression, and then suspected 85e9729e. The second run of each variant, by another tester, turned the order round. Two more of that tester's runs were stopped at once.
So recovery takes about as long as the scenario allows, and a lack of cores probably tipped it. Minutes of refusal on links with room are the product's fault either way.

**`wandering-seats` 6602083 broke `hang` and `converge`, and the scenario was wrong.** A `replace` that it had killed left group 0 with two voters and an empty learner. It then put an old folder on one of the voters.
That is two disks at once, so the group stopped and asked for an override, as documented. The scenario had waited only for the replaced node, and for status to have no `member_waiting`.
**Status had none just then,** while the learner's node was cut off, so that warning's absence does not show that a group is whole.
The scenario now also waits until every group has three voters, and fails if one never does. Someone else has checked that change. The seed then held, in one run that is not counted.

### Before that commit

15 runs played 11 scenarios, each on two cores that builds shared at times. 13 held. `jumbled-lopsided` 4402006 broke `hang` at c7ff1788, and again with a first fix that never landed.

| commit | held, with the seed |
|---|---|
| c7ff1788 | `origin-chaos` 3801203, `lopsided` 3419021, `tombstones` 8806103, `together` 6601001, `falling-behind` 6601002, `planted` 6601003 |
| aa8e2b3d, with 0679b617 | `jumbled-lopsided` 4402006, `sick` 6601011 |
| 6166d96f | `falling-behind` 6601010, `tombstones` 6601012, `elections` 6601013, `tangle` 6601014 |
| e730c532 | `cold-starts` 6601015 |

Two more runs traced that failure. Its MTU stays at 576 after the faults, so the first guess was that the links could not carry the load at all.

| run on 4402006's layout | outcome |
|---|---|
| That MTU, and no other fault | The regions kept to the target, so the guess was wrong. But the way back was 83% full, and four fifths of that was packets' headers. |
| Every fault, and no verdicts for a shortfall | Every node was ready after 62 s, and no lookup failed. With [the verdicts](bugs/narrow-way-back-again.md#false-verdicts), 2,644 had. |

### What reading found

- **A way for `freshet verify` never to return.** A leader began a new round every 2 s, and only digests of the latest counted. f78d8d11 fixes that. That it caused the hang of `origin-chaos` 3801203 is not shown: the seed held without the fix.
- **A certificate for one model could fence another model's trainer,** by opening a writer through one node (192f4a27). The check looked at the request's empty `writer`, and not at its stamp. That design was removed in 54f4e057.
- No way to a wrong answer or a broken budget was found in the new catch-up (781b72bc, 84c52682, beebcdf6), the saving of seals (89d6d9d6), the order of turns (24c9545e, 85e9729e), the register (ce7eaaa8), or the reads of imports (8f26491c, d6abd811).
- `TestABlockWithARowThatTheRelayIgnoredIsNotForwarded` is as strict as before, and now decodes what was sent. `TestAGroupMovesToThreeOtherNodesAndBackWithoutAPause` keeps its limit, and counts from the first acknowledgement.

### What is new in the audit

- `together` has the origin grow and shrink, a region switch releases, and the base release roll back, at once and among faults.
- `falling-behind` has four times the usual load on a link with room, so that blocks can be forwarded while relays and hosts fall behind. Whether they were is not recorded.
- `past`, `refused` and `expired` had no false entry in a real record, nor had a rollback's fence or a model's own bound. `planted` now has 47, and caught all in both runs. `TestEveryCheckerHasAPlant` fails for a checker with none.
- P106 to P110.

### What was not covered

- High rates and many trainers. The busiest writers published about 10,000 rows a second, so the new catch-up was checked for its answers, and not for its speed.
- An upgrade from c7ff1788. Separate machines, large models, and anything longer than minutes.
- The promises that [the list](../audit/promises.md#how-each-is-checked) marks "no". One run that holds does not rule out a rare failure.

## The run from 85434fae to 287b2460

These runs followed rollback, guards, expiry, several models, the rebuilt publish path and the new Python publisher. The tester wrote none of that.
43 runs played 33 of the 104 scenarios. **42 held, and one failed by the audit's own fault. None showed lost data, a wrong answer or a broken budget,** and the fullest window was 98.3%.
All 22 at 287b2460 held. Most clusters had about two shared cores each, which were over 90% busy both times that they were sampled.

| commit | held, with the seed |
|---|---|
| 85434fae | `origin-chaos` 5501002, `power` 5501001, `upgrade-in-chaos` 5501101, `mixed-folders` 4401017 |
| after 85434fae, before 075e4ffa | `expiry` 5501202, `two-models` 5501203, `rollbacks` 5501201, `upgrade` 5501102 |
| 075e4ffa | `chaos-mesh` 5501003, `full-disks` 5501004, `flips` 5501005, `python` 5501006 |
| 632b2316 | `override` 5501010, `elections` 5501007 with guards and expiry, `releases` 5501008, `growing` 5501011 with guards and expiry, `chaos-direct` 5501009, `budgets` 5501013, `restore-salvage` 5501012, `clocks` 5501014 |
| 287b2460 | `power` 5502003, `rollbacks` 5502001, `python` 5502005, `origin-chaos` 5502004, `two-models` 5502002, `clocks` 5502006, `rolling` 5502007, `expiry` 5502008, `two-disks` 5502011, `flipped-versions` 5502010, `failing-disks` 5502012, `upgrade-in-chaos` 5502009, `late-answers` 5502014, `idle` 5502013, `cold-starts` 5502015, `snapshots` 5502016, `planted` 5502017, `islands` 5502018, `unstamped` 5502021, `tombstones` 5502019, `tangle` 5502020, `full-disks` 5502022 |

`mixed-folders` 4401017 is the seed that failed in the run before this one. `elections` 5501007 and `releases` 5501008 were also begun at 075e4ffa, and stopped with no verdict because their cores were needed.

### What did not hold

**The first run of `rollbacks`, on 5501201, failed, and the new scenario was wrong.** After a rollback it allowed 60 s to read every row of the origin, though the faults went on.
For 54 of those the origin was in a cold start, with relays down or cut off, and then it answers no read (P61). So that rollback's rows were missing from the record, and five checkers took them for unpublished.
That wait now lasts as long as the faults, and a minute more. The same seed then held. Nobody else has read this change, nor the one to `readyz` below.

### What is new in the audit

P92 to P105 are new, and so are the scenarios `rollbacks`, `expiry` and `two-models`. The upgrades now begin from 09d9d624. By default they began from the program under audit, and showed nothing.

The checks use only the clients' times, and read no time out of a version. Three choices were not obvious:

- **A rollback is recorded as a publish of every row that has no acknowledgement.** So every older checker still applies. Its values are those that the origin gives afterwards, which alone would prove nothing.
  `past` holds them to the publishes before the restore point. That leaves a choice for a publish that was in flight, so an export of the same moment must also agree in every row.
- **A stopped writer counts as a replaced one,** so `fencing` needed only a time. A `Publisher` gives up at its first refusal, so two plain gRPC writers go on sending.
- **Expiry's deletes are in no client's record.** An absence that no delete explains is held to the `ttl`, from the last publish at that version, less the trainer's rests.

Each new check has cases made by hand, in `check_undo_test.go`. These faults were also built into one program, for two runs that are not counted above:

| run | planted fault | caught by |
|---|---|---|
| `rollbacks` 5501301 | A rollback does not bring deleted rows back. | `past`, 1,181 times |
| | Old writers go on after `--resume-writers`. | `fencing`, 3,021 times, and `absent` |
| | A publish of the same bytes does not renew a row. | `expired`, 21 times |
| | One group's guard refuses nothing. | `refused`, 62 times |
| `two-models` 5501302 | The second model always goes first on a connection. | `outage`, 1,112 times |
| | It has the bound of `base`. | `fresh`, 111 times, and `hang` |

That last run also failed `readyz`, and there the audit was behind the documents: with several models, a host passes `/readyz` while any of them is ready.
The probe now counts only between refusals of both models. With one model it is unchanged. **That is less than P8 asks,** and P104 says so.

### The tests that changed since 09d9d624

The tester read every change that removed or altered a line of a test, scenario or mutant, up to 287b2460, and the changes to the lab's probes and figures. No limit was raised, and no skip added.
Most changes only follow a new name. These needed judgement:

| test | finding | verdict |
|---|---|---|
| the simulation's `checkHeld` | Once a bit has flipped, it passes over a row that is not found in a copy which then calls itself damaged. | Slightly weaker, and accepted. A host's lookups have no such excuse. |
| `TestNewRelaysCostNoLookupAndTakeNoRowsFromTheLink` | The restarted host is told of the new relays, where it found them by chance. | Accepted. It has one second where it had half a bound, and must stay ready. |
| the lab's probes | On separate machines, a slice's probes are at least 15 ms apart for each slice. | Coarser in time, with as many rows. Accepted. |
| `TestANodeWhoseDiskHasFilledStartsAgainAndCutsItsLog` | Its disk overstates its room, since back pressure would keep it from filling. | As strict. A new test has the honest disk. |
| `lane_answers_test.go` and `test_lost_answers.py` | Deleted. | As strict. All six cases are among the 15 of `publisher_scenarios.json`, for both clients. |
| Python's tests of damaged rows, fences and lanes | They drive the lane without a socket. | As strict. The shared scenarios have the damage and the fence over gRPC. |
| `TestAnAbandonedCallClosesItsConnection` | The connection is now kept. | As strict. Its replacement checks that the next call does not get the abandoned answer. |
| `TestGarbageFollowsTheRateOfAllocationUpToItsLimit` | 4 seconds of garbage became 32. | It follows a changed constant. The upper limits are the same. |
| the table of roles in `access_test.go` | Origin nodes may call `Reserve`. | Wider by design, for the pacing of expiry. |
| `TestFeedsThatAreCutOffStayUnderTheLimitAndGiveItBack` | Feeds must now stay under the limit itself, down to 3 MiB. | Stricter. That ends the weakness which the last review found. |

**`checkImports` allows a drain of one second, and still guards its rule:** a relay takes no row that its sender made after hearing that the relay is leaving.
It uses the same record of the sender's catalog as the product does, so faults were planted to see what it can catch:

| planted fault | `TestFaultsWhileRelaysAreAddedAndRemoved` | `TestARemovedRelayTakesNoRowThatFollowsTheNews` |
|---|---|---|
| The drain lasts ten times as long. | fails in `checkImports` | not run |
| The relay ignores its sender's catalog. | passes all 24 seeds | passes |
| It does, and the sender does not end the session. | fails in `checkImports`, in 5 of 6 seeds | fails |

The sender ends the session before it sends the catalog, so the second fault alone breaks nothing there. Neither test would miss the relay's own defence.

### What was not covered

- The other 71 scenarios, among them `lopsided` and `jumbled-lopsided`, which failed in the run before. Anything after the commit of each run.
- Rollbacks of another release or model, in Python, with a stepped clock or lost history, or beside an override. P99, P102 and P105. A `Reader` of the second model.
- High rates and many trainers. So merged entries, back pressure on the log and shared blocks were barely strained.
- The mutants that were ported were read, and not run.

## The run from 3f2c37aa to 2a1e822f

These runs followed the rebuilding of the hot path: shared blocks, the backlog, the coder, the log, publish streams and lookups. The tester wrote none of that.
55 runs played 34 of the 101 scenarios. **45 held, and 10 failed, two of them by the audit's own fault. None showed lost data, a wrong answer or a broken budget,** and the fullest window was 98.6%.
Clusters shared their cores, at two to three for each, and those were mostly 80 to 95% busy. So a failure of availability may owe something to the load.

| commit | held, with the seed |
|---|---|
| 3f2c37aa | `origin-chaos` 4401001, `power` 4401002, `growing` 4401004, `failing-disks` 4401005, `python` 4401006, `elections` 4401007 |
| f6052ed6 | `releases` 4401003 |
| 6e7bbb6d | `reused-logs` 4401020, `change-relays` 4401011, `planted` 4401010, `rolling` 3801016, `chaos-mesh` 4401012, `origin-chaos` 3801203, `flipped-versions` 4401013, `change-in-chaos` 4401015, `releases` 4401030, `python` 4401036, `islands` 4401018, `full-disks` 4401019, `restore-salvage` 4401034, `tangle` 4401023, `snapshots` 4401033, `budgets` 4401035, `resets` 4401024, `odd-weights` 4401025 |
| 2a1e822f | `lopsided` 3419021, `origin-chaos` 4402002, `releases` 4402001, `late-answers` 4402021, `tombstones` 8806103, `lopsided` 4401037, `large-layers` 77101, `flips` 4402005, `growing` 4402003, `late-answers` 4402022, `power` 4402004, `python` 4402007, `late-answers` 4401016, `late-answers` 4402023, `reused-logs` 4402008, `failing-disks` 4402009, `moving-relays` 4402011, `restore-aside` 4402012, `two-disks` 4402014, `chaos-direct` 4402013 |

### What did not hold

- **`partial` (P23) failed in four runs at 6e7bbb6d, and that is [an open bug](bugs/late-lookup-looks-like-a-jump.md):** `late-answers` 4401016 in 45 lookups, `failing-disks` 3801015 in 8, `sublease` 4401031 in 2 and `large-layers` 4401032 in 1.
  In each run, hosts near the bound refused a `Reader` for a jump of up to 5 s that no clock had made. Only the first three lookups of each run were read, and for two of those the report shows no jump. They were not traced.
  The cores were 90% busy, which can delay a lookup by the 100 ms that it takes. `late-answers` later held on that seed and three others, both at 2a1e822f and, not counted above, at cb719857. Nothing had been fixed.
- **`mixed-folders` 4401017 broke `crash`, `hang` and `converge` (P28, P44), at 6e7bbb6d and at 2a1e822f, and that is open.** The files of a running origin node were deleted. Six seconds later it wrote checkpoints and a new segment there, but not its identity.
  At its next start it refused the folder, which "holds data, but does not say of which cluster", and told the operator to empty it. The audit's operator does not do that, so the next restart of another node stopped every group.
  The refusal is the one that P35 needs, and its code is as at cb719857. The node should notice that its identity is gone, and stop before it writes. While the origin stood still, `partial` failed as above.
  It does so now: `disk.WhileSigned` opens the identity before each new file. Writing the identity again was rejected, since the folder would then pass for one that has its votes.
- **`lopsided` 4401037 at 6e7bbb6d broke `hang` (P44),** as in [the bug of the narrow way back](bugs/narrow-way-back-again.md), and `partial` in one lookup. That was before e9889146.
- **`jumbled-lopsided` 4402006 at 2a1e822f broke `hang` (P44) with that fix, and that is open.** One region was still falling behind 120 s after the last fault, and caught up only once the writers had stopped.
  Its link was half full, and its way back over three quarters. It had three relays, and a `feeds.memory` of 1 MiB. The cause was not traced, and the cores were over 90% busy.
  Two runs that held were close: of those 120 s, `lopsided` 4401037 needed 99, and `large-layers` 77101 needed 117.
- **`flips` 4401008 at 3f2c37aa failed `published` once, and the audit was wrong.** The origin's answer to a `Read` differed from the published value in one bit. The flipped word held the value's first five bytes, after its Protobuf tag and length.
  So it lay in the encoded answer, under a checksum that the audit's own calls never checked. They do now, by the formula in the `.proto` files, and a mismatch from a node with no flipped bit is a breach. Someone else has read that change.
- **`releases` 4401003 at 3f2c37aa failed `mixed`, and the new scenario was wrong.** It recorded the values from before the publisher rounded them.

### What is new in the audit

Its Go `Reader` had an interceptor, so it would never have used a direct connection. Each region now has one of each kind, and one lookup in four names three tables.
`releases`, `growing` and `reused-logs` are new. The usual writers log too little for a node to be sure of reusing a file.

`planted` caught all 40 false entries. These faults were also built into the program or the Go client, in three runs that are not counted above:

| run | planted fault | caught by |
|---|---|---|
| `releases` 4401009 | A view looks up in whichever release is live. | `mixed`; `hang`, for the retired release |
| | A reader believes a relay whose revision is lower. | **nothing.** That needs a relay that is behind just then, which no fault aims at. |
| `releases` 4401021 | A host answers from a release that it has in part. | `mixed` |
| | `Live` gives a release that is loading. | `switch` |
| | A direct answer has a wrong bit. | `published` |
| `growing` 4401022 | `LookupMany` gives later tables the first one's versions. | `published`, `forward` and others |
| | `drain` leaves out one of its nodes. | `hang` |
| | A scan has a wrong checksum. | `checksum` |

### The tests that changed since cb719857

The tester read every change to an existing test, scenario and mutant, up to 2a1e822f. The mutants were read, and not run. All are as strict as before, but for these:

| test | finding | outcome |
|---|---|---|
| `TestFeedsThatAreCutOffStayUnderTheLimitAndGiveItBack` | Its limit went from 8 to 20 MiB, and with it what may be kept, from 1 to 2.5. | Both are back. **It is still weaker:** feeds take 8.8 MiB under the limit of 8, and it allows 9.2. The promise itself is weaker (P55). |
| the simulation's `checkImports` | A relay that is no longer an importer may drain its session for a second. | **Weaker, by design.** It still forbids any row from after the sender heard of the change. |
| `TestOneWitnessStopsItsOwnRegionAndNoOther` | Its set-up waits for up to 3 s, where it ran for 2. | Accepted. It now checks what it took for granted, and its assertions are unchanged. |
| `overrideBesideDamage` | The node got a log whose old bytes had been cut off. | It gets them again, and passes. |
| flips in an answer to plain `Lookup` | The test had moved to `LookupMany`, and left none. | Each field is flipped again, though not each bit. |
| `TestAFullMeshMeetsTheBoundWhileARegionReplacesItsRelays` | It passes over a rate at which the host refuses anyway, so it could pass with none left. | It now fails unless five of the six rates count. |

These were tried as well as read, and are as strict. With the search for grids switched off, the encoder gives exactly the twelve sizes in `TestExactRowsPayNothingForGrids`.
`world.send` still flips a bit just before the receiver's check, and one after it stops the node before it writes.
The adapters' changed cases each follow a feature that was added, or refuse more than before. `TestASalvageKeepsEveryRelease` has both checks of the test that it replaced.

### What was not covered

- The other scenarios, and anything after the commit of each run.
- **Upgrades.** `upgrade-in-chaos` 4402010 could not begin from cb719857, and is not counted. The audit's publishers need `PublishToNode`, which that origin lacks. `upgrade` uses the same publishers.
- Many trainers, so few entries were merged. Models large enough for a round to skip its checkpoints. Whether blocks were shared in a run was not recorded.
- Releases in Python, training of a second release, and retiring `base`. P89 and P90.
- `freshet verify` returned in `origin-chaos` 3801203. Its cause was never found, so one run closes nothing.

## The run at 803e3d64

18 runs played 18 of the 98 scenarios on one build, after the last fixes to frozen clocks (a6b022fa), `redelete` (29539f51) and restarted members (45295b26).
**17 held, and one failed. None showed lost data, a wrong answer or a broken budget,** and the fullest window was 98.2%.
Up to 13 clusters ran at once, on two cores each. The tester wrote none of the fixes, and changed no checker, limit or fault.

| commit | held, with the seed |
|---|---|
| 803e3d64 | `clocks` 3802001, `two-disks` 3802002, `cold-starts` 3802003, `power` 3802004, `override-intact` 3802005, `override-merge` 3802006, `restore-salvage` 3802007, `restore-aside` 3802008, `restore-unseen` 3802009, `budgets` 3802010, `thin` 3802011, `moving-relays` 3802012, `late-resends` 3802013, `change-relays` 3802014, `override-cut` 3802015, `restore-hidden` 3802016, `rolling` 3802017 |

`resume` was granted twice: in `cold-starts`, which plans it, and in `power`, for a relay whose folder had just been emptied.

### What did not hold

**`origin-chaos` 3801203 broke `hang` (P43), and that is open.** This seed had no verdict in the run below. `freshet verify` had not returned after 120 s, where the other runs' last one took 8 to 12 s.
The writers had stopped, every host equalled the origin, and no other checker failed. The cause was not traced, and the seed was not played again.

- The cluster's own 11 nodes and readers kept its cores busy: the one that was examined was at 96 to 100% in the wait's first minute. But status then showed the regions under a second behind, so a lack of cores is not shown to be the cause.
- Two origin nodes were still marked sick when `verify` began, and two groups changed leaders in its first 12 s, as those nodes came back.
- One origin node had restarted on a damaged folder, and had set aside rows of two groups.

The earlier run's slowdown also came again, after the last restart of an origin node. The writers needed 24 s of the 30 allowed, and both regions refused for about 13 s. This time they recovered.

### What was not covered

- The other 80 scenarios, among them `planted`, the upgrades and `python`.
- The open faults of `failing-disks` 3801015 and `rolling` 3801016, below. Those seeds were not played, and that `rolling` held on another closes nothing.
- No run was aimed at the case that 29539f51 fixes, two salvages of different histories. The tester read that commit and 7808f588, and found no fault.

## The run from 712b9ddc to 1f993221

34 runs played 31 of the 98 scenarios, chosen for the new rules of restarts, cold starts, rescues and expiries.
**30 held, and four failed. None showed lost data, a wrong answer or a broken budget,** and the fullest window was 98.4%.
Each cluster had two cores, which builds and other tests shared at times. The tester wrote none of those rules, and changed no checker, limit or fault. The tester did write the fix 7808f588.

| commit | held, with the seed |
|---|---|
| 712b9ddc | `upgrade` 3801006, `restore-hidden` 3801102, `clocks` 3801013, `power` 3801001, `restore-relays` 3801007, `restore` 3801002, `override` 3801003, `chaos-direct` 3801005, `two-disks` 3801004 |
| 5ef1f7b6 | `restore-interrupted` 3801010, `override-merge` 3801103, `override-ahead` 3801011, `moving-relays` 3801008, `override-intact` 3801012, `clocks` 3801201, `upgrade-in-chaos` 3801014 |
| fa44a250 | `newer-folders` 3801019, `lost-history` 3801020, `replace-all` 3801017, `unstamped` 3801034, `tangle` 3801018, `python` 3801035 |
| 2cea0309, with 7808f588 | `chaos-mesh` 3801009, `origin-chaos` 3801037 |
| 1f993221, with 7808f588 | `restore-salvage` 3801022, `override-stuck` 3801028, `restore-import` 3801023, `cold-starts` 3801202, `planted` 3801042, `restore-host` 3801024 |

The upgrades began from 8be687e0. `planted` caught all 37 false entries.

Three scenarios are new. Nothing had checked that an origin waits for a missing relay, goes on without a suspended one, or stays closed: `cold-starts` and `restore-hidden` do.
`override-intact` had lost its running trainers when the merge became an operator's step, and `override-merge` has them again.

### What did not hold

- **`rolling` 3801016 at 5ef1f7b6 broke `outage` (P36): nine cancelled publishes took 10 s to return, most with no origin node restarting.** A fence ends its stream, so the requests behind the refused one got no answer,
  and the publisher waited for them to expire, though none could land. 7808f588 fixes that in Go and in Python's `close`. `TestAFencedPublisherWaitsForNoRequestToExpire` and `test_fenced_lane.py` took 10 s without it.
- **`rolling` 3801016 failed again with that fix, and that is open.** The waits came at one moment, where there had been four: a trainer was replaced about a second after an origin node's restart, and nine of its publishes took 10 s to return.
  The likely cause, from the code and not traced: a change of leader broke one group's stream, and cancelled requests are not sent again, so that lane hears neither an answer nor the fence.
  Such a lane now [sends a probe](one-stream-to-each-node.md). This seed then held, at 6e7bbb6d.
  The wait is safe, and [api.md](../docs/api.md#publish-safely) allows it, but the scenario allows 5 s. An empty request under the same sequence, as Python sends for withdrawn rows, could settle it in a round trip.
- **`failing-disks` 3801015 at 5ef1f7b6 broke `failover` and `partial` (P23), and that is [an open bug](bugs/late-lookup-looks-like-a-jump.md).** After a pause and a cut, a relay refused one `Reader` a few seconds before the bound, for a jump that no clock had made.
- **`cold-starts` 3801101 at 712b9ddc broke `hang` (P28), and the record points to a lack of cores.** Its 15 nodes shared two cores with a run of `e2e`, and one origin node ran for 44% of the time.
  The cold start ended 5 s after the last relay's start. The other writers were then acknowledged, in a median of 2 to 3 s, but not the one that gives up after 1 s. The seed was not played again, and nobody else has checked this judgement.

Two more runs of `origin-chaos` at 1f993221 have no verdict, and are not counted. The tester's script deleted the folder of 3801037 as it ran, and time ran out on 3801203, 70 s after its last fault.
That one was heading for a `hang`: no host was ready, the regions were falling further behind, and all three origin nodes had been found sick. One ran for 44% of the time, which suggests a lack of cores, but the cause was not traced.

### What was not covered

- Any later commit. That includes a6b022fa, which changes how frozen clocks are found.
- For want of time: `thin`, `reshard`, `sick`, `change-relays`, `change-in-chaos`, `replace-ahead`, `call-off`, `storm`, `first-link`, `override-early`, `replace`, `one-down`, `bad-path`, `siblings-cut`, `halves`, `slow-link`, `round-slow-link`, `both-relays`, `sublease`, `take-back`, `resets`, `islands`, `tombstones`, `crash-loops`, `restore-and-wipe`, `restore-unseen`, `tables`, `budgets`, `restore-aside`, `restore-catalog`, `begin-again`, `override-cut`, `override-loading`, `override-relays`, `bulk-delete`, `bulk-delete-chaos`, `snapshots`, `late-answers`, `python-rolling`, `full-disks`, `idle`, `elections`, `standstill`, `names-return`, `region-returns`, `wandering-seats`, `audits`, `plain-feeds`, `flips`, `flipped-versions`, `jumbled-links`, `jumbled-lopsided`, `four-regions`, `new-tables`, `no-bound`, `dead-hosts`, `odd-weights`, `late-resends`, `mixed-folders`, `no-descriptors`, `forbidden-files`, `unlisted-hosts`, `reshard-in-chaos`, `lower-bound`, `odd-shapes`.
- `lopsided` and `large-layers`, which are known to fail.
- A frozen boot clock (P81), callers that are in no site (P64), `override --from` (P71), and a drill on live folders (P82). No scenario aims at them.
- A needless request for `resume` can pass unseen. The audit's operator grants it for any relay whose folder was harmed earlier in the run. It did so once, in `power`, for a folder that had just been emptied.

## The run at 6453b051

46 runs played 46 of the 95 scenarios at 6453b051, on new seeds, with 1,759 faults and flipped bits. 19.6 million rows were acknowledged, and 592 million checked.
**44 held, and two failed. None showed lost data, a wrong answer or a broken budget,** and the fullest window was 98.8%.
Each cluster had two cores of its own. The tester wrote none of the fixes, and changed no checker. From that commit to 1060ddcd, only tests and documents changed.

| commit | held, with the seed |
|---|---|
| 6453b051 | `moving-relays` 3419001, `budgets` 3419002, `late-resends` 3419003, `power` 3419004, `flipped-versions` 3419005, `override` 3419006, `restore` 3419007, `upgrade` 3419009, `upgrade-in-chaos` 3419010, `planted` 3419011, `override-intact` 3419012, `restore-import` 3419013, `override-ahead` 3419014, `restore-salvage` 3419015, `override-stuck` 3419016, `sublease` 3419017, `restore-unseen` 3419018, `override-cut` 3419019, `restore-relays` 3419020, `jumbled-links` 3419022, `jumbled-lopsided` 3419023, `first-link` 3419024, `flips` 3419025, `chaos-direct` 3419026, `tangle` 3419027, `both-relays` 3419028, `tables` 3419029, `snapshots` 3419030, `islands` 3419031, `reshard` 3419032, `rolling` 3419033, `change-in-chaos` 3419037, `replace-ahead` 3419038, `call-off` 3419039, `storm` 3419040, `replace` 3419041, `one-down` 3419042, `siblings-cut` 3419043, `halves` 3419044, `slow-link` 3419045, `round-slow-link` 3419046, `resets` 3419047, `no-bound` 3419048, `unstamped` 3419049 |

The upgrades began from b3ea31e7. `planted` caught all 37 false entries.

### What did not hold

- **`lopsided` 3419021 broke `hang` (P44), and that is an open bug.** Both regions still refused 120 s after the last fault, and served again only once the writers had stopped. The links out were mostly a third to a half full, and the narrow ways back half full.
  That is how [bug 82](bugs/82-narrow-way-back.md) showed, so its fix seems not to be enough, but the cause was not traced. No fix has been tried, and only this scenario shows it.
  It repeats, and is not new: the seed failed alike in one run each of 6453b051, 3e9ece55 and b3ea31e7, which are not counted above. `jumbled-lopsided` held, but needed 118.7 s of the 120.
- **`python` 3419008 failed `partial` (P23), in one lookup, and the record shows a false alarm.** From 61.21 to 61.37 s a Python `Reader` left out partitions 1 and 8, as its region passed the bound.
  The checker held that one host could have given partition 8, since it answered sweeps of it at 61.03 and 61.97 s. But that host and both others refused both partitions to the Go `Reader`, in its lookups of 61.21 and 61.37 s.
  Of a Python `Reader`'s refusals the checker has only the text, which names one partition, here 1. The checker is unchanged, so the same timing fails it again. The seed was not played again, and nobody else has checked this judgement.

### Three earlier failures, played again

Three runs had failed on overloaded cores: `upgrade` and `change-relays` on seed 11, which are [described below](#twelve-runs-against-the-saving-of-seals), and `replace-all` 575549, which failed `converge` with up to six clusters on two cores.
The maintainers played each once more at 1d2c2656, on two cores of its own, and all three held. They are not counted above.
That suggests that the load was the cause, and does not prove it, since a seed does not fix the timing.

### What was not covered

- For want of time, these scenarios, which the next two sections have at earlier commits: `thin`, `sick`, `change-relays`, `replace-all`, `override-early`, `two-disks`, `bad-path`, `large-layers`, `chaos-mesh`, `origin-chaos`, `take-back`, `tombstones`, `crash-loops`, `restore-and-wipe`, `restore-host`, `restore-aside`, `restore-interrupted`, `restore-catalog`, `begin-again`, `newer-folders`, `lost-history`, `override-loading`, `override-relays`, `clocks`, `full-disks`, `elections`, `standstill`, `failing-disks`, `dead-hosts`, `mixed-folders`, `forbidden-files`, `unlisted-hosts`.
- And these, which they do not have either: `bulk-delete`, `bulk-delete-chaos`, `late-answers`, `python-rolling`, `idle`, `names-return`, `region-returns`, `wandering-seats`, `audits`, `plain-feeds`, `four-regions`, `new-tables`, `odd-weights`, `no-descriptors`, `reshard-in-chaos`, `lower-bound`, `odd-shapes`.
- P71 and P72. The Python mirror, the PyTorch adapters and towers' seals.
- The README's [known issues](../README.md) stay open, whatever held here.
- Separate machines, large models, and anything longer than a few minutes. One run that holds does not rule out a rare failure.

## The run from e82942f5 to 7dcaa36a

22 runs played 22 scenarios on new seeds, chosen for the latest fixes. **21 held, and none showed lost data or a wrong answer. One broke the budget.**
Two clusters shared 4 cores. The tester wrote none of the fixes.

| commit | held, with the seed |
|---|---|
| e82942f5 | `newer-folders` 3418001, `lost-history` 3418002, `override-stuck` 3418003, `forbidden-files` 3418004 |
| 490535cb | `restore-salvage` 3418005 with `interrupted=1` |
| 6fa5a853 | `standstill` 3418006, `restore-relays` 3418008, `override-cut` 3418007 |
| ec567206 | `override-intact` 3418010, `python` 3418009, `mixed-folders` 3418011, `elections` 3418012 |
| fc2101b4 | `override-early` 3418013, `begin-again` 3418014 |
| 7dcaa36a | `two-disks` 3418015, `override-relays` 3418016, `crash-loops` 3418017, `planted` 3418018, `origin-chaos` 3418019, `restore-import` 3418021, `restore-aside` 3418022 |

- **`moving-relays` 3418020 broke the budget at 7dcaa36a,** with 101.4% in one link's fullest window, and 101.2% in a replay, which is not counted. The moved relay's old process kept dialling the other region. [That has since been fixed](bugs/moved-relays-floor.md).
- **`planted`** caught all 37 false entries, with the checker that was [mended](tests-that-were-replaced.md#two-unanswered-writes-of-the-same-bytes) at a3bc61d9.
- **Not covered:** the other scenarios, and anything after the commit of each run.

### Twelve runs against the saving of seals

Another tester played these on seed 11, with a build from about 5c0a4f4c, on overloaded cores. They are not counted above.
`power`, `full-disks`, `thin`, `restore`, `restore-salvage`, `newer-folders`, `elections`, `override` and `override-ahead` held. **Three failed.**

- **`upgrade` failed `hang` and `converge`, and `change-relays` those and `outage`.** Builds took their cores for a part of both runs, but that is not shown to be the cause. Both [held when played again](#three-earlier-failures-played-again).
- **`failing-disks` failed `crash` (P44), once.** A relay's file system was shut down 0.25 s after its process was started. Its read of `IDENTITY` failed with `EIO`, and it exited with that error, before it had served or connected.
  It ran again at its next start, and no other checker failed.

A third tester judged that exit, from the logs and the code: **a deliberate refusal to start, and no broken promise.** A node that cannot read `IDENTITY` cannot tell whose folder it has, and must neither load nor overwrite it.
P31 is about a full disk or a failed fsync, and no fault that P44 lists is a folder that cannot be read. The audit means this fault for a running node, and here it also failed the reads of one that was starting.
But the refusal was not documented for operators. Only [the journal](bugs/unreadable-marks.md) mentioned it, and [recovery.md](../docs/recovery.md) read as if a node went on past any unreadable file. It now names this one.
The node comes back only if something restarts it, as the systemd unit does. The checker is unchanged, so the same timing fails it again.

### A check of the audit's changes in 5765ecf4

This tester did not write them, and found none that makes a checker weaker or changes an older scenario's faults, limits or draws.

- The test of a relay that has moved fails if the new process is not held to the old one's answers, and also if it is held to those from after the move.
- The check of gRPC health can fail. Against a program that always answers `SERVING`, `override-intact` 3418099 broke `readyz` 34 times. That run is not counted above.
- With `interrupted=1`, "nothing was overridden" passes for success after three tries that were interrupted. That was only read. It is off in older scenarios, and `rescued` still checks the rows.

## The run at bec7faac, 097e067e and 8d2d3eda

42 runs played 32 of the 95 scenarios on new seeds, with 1,174 faults. 12.9 million rows were acknowledged, and 488 million checked.
**Those held,** and the fullest window was 99.2% of its budget. Three more runs failed, by faults of the audit's own, and are not in these counts.
Two clusters shared 4 cores. The tester wrote none of the fixes.

| commit | held, with the seed |
|---|---|
| bec7faac | `override-cut` 3417002, `late-resends` 3417001, `replace-all` 3417003, `restore-import` 3417004, `upgrade-in-chaos` 3417050, `moving-relays` 3417102, `forbidden-files` 3417101, `late-resends` 3417103 with `egress=15000000`, `clocks` 3417104 with `disks=1`, `override-loading` 3417005, `unlisted-hosts` 3417105, `forbidden-files` 3417106, `restore-aside` 3417111 with `interrupted=1`, `override-ahead` 3417113 with `interrupted=1`, `take-back` 3417006, `lost-history` 3417007, `restore-and-wipe` 3417008, `override-stuck` 3417009, `restore-import` 3417112 with `interrupted=1`, `restore-salvage` 3417114 with `interrupted=1`, `restore-interrupted` 3417115, `failing-disks` 3417010, `dead-hosts` 3417011, `planted` 3417116, `restore-unseen` 3417012, `large-layers` 3417117, `override-early` 3417013, `begin-again` 3417014, `moving-relays` 3417118, `chaos-mesh` 3417015, `restore-host` 3417016 |
| 097e067e | `forbidden-files` 3417120, `bad-path` 3417119, `restore-host` 3417016, `tombstones` 3417020, `restore-catalog` 3417021, `sick` 3417121 |
| 8d2d3eda | `restore-interrupted` 3417132, `clocks` 3417131, `power` 3417133, `restore-catalog` 3417135, `upgrade-in-chaos` 3417136 |

The upgrades began from b3ea31e7. `planted` caught all 37 false entries.
`forbidden-files`, `unlisted-hosts` and `restore-interrupted` are new. So are the check of gRPC health, which the first ten runs lacked, and a stricter check of a relay that has moved.
The first run of `forbidden-files` had a bound of 30 s, and its hosts mostly refused, so the scenario now has 150 s.

- **`override-intact` 3417134 failed `durable` at 8d2d3eda, for one row, and the checker is wrong.** Two trainers sent that row the same rounded bytes, and neither had an answer. One sent them 0.6 s before two origin nodes were killed, and one 0.1 s after.
  The value was seen 0.1 s later still, when the origin had no quorum, so it was the first write, which the override may lose. The checker put it down to the second, and so took it for safe.
  It has since been [checked and mended](tests-that-were-replaced.md#two-unanswered-writes-of-the-same-bytes), and the record now holds. Two replays of the seed held, and are not counted.
- **The other two** were `restore-import` 3417112 and `restore-salvage` 3417114, with a draft of `interrupted=1`. That gave an override again after it had succeeded, and took "nothing was overridden" for a `hang`. No other checker failed. The runs above have the same seeds, and the mended audit.
- **`late-resends`,** which broke the budget in the run before, held twice since its fix, once under an `egress` budget.
- **`large-layers` held, but [its bug](bugs/83-large-layers.md) is open.** The `Reader`s failed a third of their lookups, which no checker counts while faults go on.

### A relay that has moved

[P73](../audit/promises.md) takes a moved relay's old and new process for two hosts, and [guarantee 2](../docs/guarantees.md) does not say so. **The tester found that no broken promise.**
The requirement is about each serving machine, and these are two. The guarantee is about the lookups that are sent to one host, and they go to an address. It lets a client that moves see an older version.

But the checker was too weak. A move must be as safe as a restart, so the new process is now held to all that the old one had answered before the move. That held in both runs of `moving-relays`.
An answer gives only its host's name. So while the old process still runs, a ranker that takes the name for the host can see versions go backward under it.

### What was not covered

- These scenarios, for want of time: `thin`, `reshard`, `rolling`, `change-relays`, `change-in-chaos`, `replace-ahead`, `call-off`, `storm`, `first-link`, `restore`, `override`, `two-disks`, `replace`, `one-down`, `siblings-cut`, `halves`, `slow-link`, `round-slow-link`, `chaos-direct`, `tangle`, `both-relays`, `origin-chaos`, `sublease`, `resets`, `islands`, `crash-loops`, `lopsided`, `restore-relays`, `tables`, `budgets`, `newer-folders`, `override-intact`, `override-relays`, `bulk-delete`, `bulk-delete-chaos`, `snapshots`, `late-answers`, `python`, `python-rolling`, `full-disks`, `idle`, `elections`, `standstill`, `names-return`, `region-returns`, `upgrade`, `wandering-seats`, `audits`, `plain-feeds`, `flips`, `flipped-versions`, `jumbled-links`, `jumbled-lopsided`, `four-regions`, `new-tables`, `no-bound`, `odd-weights`, `mixed-folders`, `no-descriptors`, `reshard-in-chaos`, `lower-bound`, `odd-shapes`, `unstamped`.
- Each run shows nothing of later commits. Most runs are from before the fixes between 097e067e and 8d2d3eda, which changed the origin's log and the relays' saving.
- P71 and P72. The Python mirror, the PyTorch adapters and towers' seals.
- Separate machines, large models, and anything longer than a few minutes. A seed does not fix the timing, so one run that holds does not rule out a rare failure.

## The run at b3ea31e7 and 2742d911

46 runs played 45 of the 92 scenarios on new seeds, with 2,249 faults. 17.6 million rows were acknowledged, and 644 million checked.
**43 held, and none showed lost data or a wrong answer. One broke the budget, and in one the regions refused for minutes.** The third failure was the audit's own.
Three clusters shared 6 cores. The tester wrote none of the fixes. The seven scenarios from `mixed-folders` to `unstamped` are new, and so are the promises from P71 on.

| commit | seed | held | failed |
|---|---|---|---|
| b3ea31e7 | 2313844 | `budgets`, `islands`, `elections`, `thin`, `newer-folders`, `sick`, `replace-ahead`, `change-in-chaos`, `call-off`, `resets`, `sublease`, `crash-loops`, `tables`, `late-answers`, `bulk-delete-chaos`, `clocks`, `standstill`, `idle`, `names-return`, `flips`, `region-returns`, `jumbled-links`, `jumbled-lopsided`, `four-regions`, `odd-weights` | `late-resends`, `large-layers` |
| b3ea31e7 | 2313901 | `reshard-in-chaos`, `lower-bound`, `mixed-folders`, `no-descriptors`, `unstamped` | `moving-relays` |
| 2742d911 | 2313901 | `moving-relays`, `odd-shapes`, `replace-all`, `wandering-seats`, `planted`, `upgrade-in-chaos`, `restore-salvage`, `override`, `power`, `python`, `upgrade`, `origin-chaos`, `tangle` | |

The upgrades began from c1c7177. `planted` caught every false entry.
Three more runs, which are not counted above, held at 0c379d4f on seed 2313950: `chaos-direct`, `override-intact` and `restore-aside`.

### What did not hold

- **`late-resends` (`budget`, P5), a bug: 101.5% of a budget.** In that window a leader that was paused throughout sent 820,632 bytes, and the node that had taken over 19.4 million.
  So [its kernel resent them after its share had moved](bugs/late-resends.md). The scenario was not played at a later commit.
- **`large-layers` (`hang`, P44), a bug:** both regions refused for three to four minutes, until the writers stopped, while the links from the origin were at most about four fifths full.
  That is how [bug 83](bugs/83-large-layers.md) shows, but no run has confirmed the cause. One relay changed its routes 95 times or more.
- **`moving-relays` (`forward`, `scan`), a fault of the new scenario.** A relay that has moved is two hosts under one name, and the audit put all that a `Reader` got from either down to the old one.
  It now tells them apart by address, and leaves out the rows of a lookup that both answered. The run at 2742d911 has that change, which [another tester has checked](tests-that-were-replaced.md#the-audits-answers-from-a-relay-that-has-moved).
  A ranker that goes by the name in an answer can be misled in the same way, while the old process runs.

### What was not covered

- These scenarios, for want of time: `reshard`, `rolling`, `change-relays`, `storm`, `first-link`, `restore`, `override-stuck`, `override-early`, `two-disks`, `replace`, `one-down`, `bad-path`, `siblings-cut`, `halves`, `slow-link`, `round-slow-link`, `chaos-mesh`, `both-relays`, `take-back`, `tombstones`, `lopsided`, `restore-and-wipe`, `restore-unseen`, `restore-host`, `restore-relays`, `restore-import`, `restore-catalog`, `begin-again`, `lost-history`, `override-cut`, `override-loading`, `override-ahead`, `override-relays`, `bulk-delete`, `snapshots`, `python-rolling`, `full-disks`, `audits`, `plain-feeds`, `flipped-versions`, `failing-disks`, `new-tables`, `no-bound`, `dead-hosts`. [The run before](#the-first-run-at-b3ea31e7) played those.
- Each run shows nothing of later commits, and fixes came after 2742d911.
- P71 and P72. The Python mirror, the PyTorch adapters and towers' seals.
- Separate machines, large models, and anything longer than a few minutes. A seed does not fix the timing, so one run that holds does not rule out a rare failure.

## The first run at b3ea31e7

A tester who wrote no fix played 58 of the 85 scenarios, 40 on seed 835278 and 18 on seed 855808, and **57 held.**
They had 1,545 faults. 19.3 million rows were acknowledged, and 750 million checked.

- **`wandering-seats` 835278 failed:** status warned `member_waiting` for good of a node with no seat. 1baccd41 has since changed that warning.
- Not played: the 27 scenarios that have the seed 2313844 above. The upgrades were from that commit to itself.

## The run at 53cd4b6

Only two runs finished at 53cd4b6, both on seed 1386001, and **both held:** `restore-salvage`, and `dead-hosts` with 6 hosts.
They had 11 faults. 183,265 rows were acknowledged, and 17 million checked. Three clusters shared 7 cores.
In `dead-hosts` the `Reader` failed 461 of 997 lookups, from 36 s to 74 s, which no checker counted as a breach.

`override`, on the same seed, was stopped after 150 s for want of time, and its record was not checked. No other scenario was played, nor were the Python clients.
So this says little of the fixes since c1c7177. In particular `replace-all`, which failed in the run before, was not played again.

## The run at b716341 and c1c7177

78 runs played 56 of the 85 scenarios on new seeds, with 2,330 faults and 1,090 flipped bits. 24 million rows were acknowledged, and 927 million checked.
**65 held, and none showed lost data or a wrong answer. A new scenario broke the budget.** The other failures cost availability.
Four to seven clusters shared 10 cores, which were seldom over a tenth idle. The nine scenarios from `failing-disks` to `late-resends` are new, and so are the promises from P60 on.

| commit | held, with the seed | failed |
|---|---|---|
| b716341 | `crash-loops` 1175001, `names-return` 1175001, `region-returns` 1175001, `reshard` 1175001, `sick` 1175001, `chaos-mesh` 1175003, `power` 1175004, `tangle` 1175005, `origin-chaos` 1175006, `tombstones` 1175007, `no-bound` 1175009 and 1175123, `new-tables` 1175010, `failing-disks` 1175101, `jumbled-links` 1175103, `four-regions` 1175104, `restore-salvage` 1175105, `override-intact` 1175106, `dead-hosts` with 4 hosts 1175107, `dead-hosts` with 1 host 1175108, `first-link` 1175109, `both-relays` 1175110, `islands` 1175111, `override-early` 1175112, `dead-hosts` with 2 hosts 1175115, `python` 1175116, `bulk-delete-chaos` 1175117, `restore-unseen` 1175118, `clocks` 1175119, `snapshots` 1175120, `odd-weights` 1175121 and 1175122, `sublease` 1175124, `late-answers` 1175125, `tables` 1175126, `override-ahead` 1175127, `call-off` with the bound off 1175128, `replace-ahead` with the bound off 1175129, `change-in-chaos` with the bound off 1175130, `tables` with the bound off 1175131, `names-return` with the bound off 1175132, `bulk-delete-chaos` with the bound off 1175133, `flipped-versions` 1175134, `lopsided` 1175136, `thin` 1175137, `newer-folders` 1175138, `elections` 1175143, `change-in-chaos` 1175144, `resets` 1175145, `idle` 1175146, `planted` 1175152, `flips` 1175156 | `replace-all` 1175008, `jumbled-lopsided` 1175102, `dead-hosts` 1175113 and 1175114, `large-layers` 1175135, `late-resends` 1175164 to 1175169 |
| c1c7177 | `late-resends` 1175171 and 1175172, `chaos-direct` 1175173, `flipped-versions` 1175174, `restore-aside` 1175175, `override` 1175177, `restore-host` 1175178, `failing-disks` 1175179, `override-ahead` 1175180, `take-back` 1175181, `budgets` 1175182, `standstill` 1175183, `two-disks` 1175184 | `late-resends` 1175170, `replace-all` 1175176 |

### What did not hold

- **`late-resends` (`budget`, P5), a bug: up to 104.3% of a budget,** in 7 of 9 runs. [A paused sender's kernel resends after its share has moved](bugs/late-resends.md). Without the loss of packets, 3 of 3 runs held.
  So did 19 runs of earlier drafts, in which the route stayed long. None of those is counted above. It has been fixed since.
- **`replace-all` 1175008 and `dead-hosts` (`partial`, P23), a bug:** [a reader spends its tries on dead hosts](bugs/tries-spent-on-hosts-that-cannot-answer.md) while no live one is wholly ready.
  In `replace-all` 1175176 (also `failover`) four live hosts that refused used them up instead. Both have been fixed since.
- **`large-layers` and `jumbled-lopsided` (`hang`):** a region was not ready two minutes after the last fault. That is how [bug 83](bugs/83-large-layers.md) and [bug 82](bugs/82-narrow-way-back.md) show, but neither cause was traced.
  In the second the MTU was still 576, and the link out was about a third full. Its budgets held.

`planted` caught every false entry.

### What was not covered

- These scenarios, for want of time: `rolling`, `change-relays`, `storm`, `restore`, `override-stuck`, `replace`, `one-down`, `bad-path`, `siblings-cut`, `halves`, `slow-link`, `round-slow-link`, `restore-and-wipe`, `restore-relays`, `restore-import`, `restore-catalog`, `begin-again`, `lost-history`, `override-cut`, `override-loading`, `override-relays`, `bulk-delete`, `python-rolling`, `full-disks`, `upgrade`, `upgrade-in-chaos`, `wandering-seats`, `audits`, `plain-feeds`.
- Each run shows nothing of later commits.
- The Python mirror, the PyTorch adapters and towers' seals. Publishes without a stamp. Any number of partitions but 12.
- Separate machines, large models, and anything longer than a few minutes. A seed does not fix the timing, so one run that holds does not rule out a rare failure.

## The run at b95be19

72 runs played 71 of the 76 scenarios on new seeds, with 1,598 faults and 701 flipped bits. 22 million rows were acknowledged, and 870 million checked.
**69 held, and none showed lost data, a wrong answer or a broken budget.** Two found bugs that cost availability.
Eight clusters shared 16 cores, at first with other tests, and the cores were seldom over a tenth idle. Fixes landed meanwhile, so the runs are of three commits. The upgrades began from 294155b.

| commit | held, with the seed | failed |
|---|---|---|
| 1338607 | `rolling` 964003, `change-in-chaos` 964006, `replace-ahead` 964008, `call-off` 964009, `storm` 964010, `first-link` 964011, `restore` 964012, `override` 964013, `replace` 964017, `one-down` 964018, `bad-path` 964019, `siblings-cut` 964020, `slow-link` 964022, `large-layers` 964024, `sublease` 964031, `take-back` 964032, `lopsided` 964037, `tables` 964042, `budgets` 964043, `override-loading` 964052, `bulk-delete-chaos` 964057, `python` 964060, `python-rolling` 964061, `full-disks` 964063, `standstill` 964066, `upgrade-in-chaos` 964070, `wandering-seats` 964071, `plain-feeds` 964073 | `replace-all` 964007, `bulk-delete` 964056 |
| 748c011 | `change-relays` 964005, `override-stuck` 964014, `override-early` 964015, `two-disks` 964016, `round-slow-link` 964023, `chaos-direct` 964025, `chaos-mesh` 964026, `power` 964027, `both-relays` 964029, `resets` 964033, `tombstones` 964035, `restore-and-wipe` 964038, `restore-unseen` 964039, `restore-host` 964040, `restore-relays` 964041, `restore-salvage` 964044, `restore-import` 964045, `restore-aside` 964046, `restore-catalog` 964047, `lost-history` 964050, `override-cut` 964051, `override-intact` 964053, `override-ahead` 964054, `override-relays` 964055, `snapshots` 964058, `idle` 964064, `elections` 964065, `upgrade` 964069, `audits` 964072, `planted` 964076, `override` 964113 | `flipped-versions` 964075 |
| b95be19 | `thin` 964001, `halves` 964021, `tangle` 964028, `origin-chaos` 964030, `islands` 964034, `begin-again` 964048, `newer-folders` 964049, `late-answers` 964059, `clocks` 964062, `flips` 964074 |  |

### What did not hold

- **`flipped-versions` 964075, a bug (`hang`, `converge`): a region refused for good,** through a restart of every node. A bit flipped in a term that a group's leader held, and within a second status said that both of the region's relays held publishes which the origin had lost.
  The leader's copies had mended their terms. That its own record of them did the harm is inferred from the logs, and no aimed flip has confirmed it. [It has since been fixed](bugs/flipped-term-in-a-leader.md).
- **`replace-all` 964007, a bug (`partial`, P23): a running `Reader` did not find the new relays** while the old ones were cut off from them and from the origin, but still answered it. 119 lookups left out rows that a new relay was serving.
  [The earlier fix](bugs/reader-never-finds-new-relays.md) asked hosts for the relays only when no relay answered. [That is fixed](bugs/reader-stays-with-cut-off-relays.md).
- **`bulk-delete` 964056 (`hang`), probably for lack of cores.** After the cuts a region's relays took over three minutes to serve again, and one was called sick. The cores had no idle time, and the first load had taken 112 s.
  In one replay, at 748c011 and with priority over the other clusters, that load took 16 s, the relays served within a minute, and all held. That suggests the cause, and does not prove it: seed 412045 [failed alike](#the-run-at-294155b), also on busy cores. The replay is not counted above.

No other failure was played again. `planted` caught all 37 false entries. `large-layers` and `lopsided` held on these seeds, but their bugs were open. [That of `lopsided`](bugs/82-narrow-way-back.md) has been fixed since.

### What was not covered

- These did not start or did not finish, for want of time: `crash-loops`, `names-return`, `region-returns`, `reshard`, `sick`.
- Each run shows nothing of later commits. 748c011 changed which member an override chooses, and 41a60cb how a link chooses its ports.
- The Python `Publisher` and `Reader` ran, but the mirror, the PyTorch adapters and towers' seals are in no scenario.
- Separate machines, large models, and anything longer than a few minutes. A seed does not fix the timing, so one run that holds does not rule out a rare failure.

## The run at 01e0d8b

40 runs of 26 scenarios, on seeds from 853001 and two older ones, had 1,282 faults and 1,635 flipped bits. 458 million rows were checked. **32 held, and none showed lost data, a wrong answer or a broken budget.** Six more held at d55c2e2.

- **`flips` 853104: a leader skipped an entry that its followers applied,** and the group halted for good. Which bit did it is not known.
  Aimed flips then [lost acknowledged rows](bugs/flips-in-writers.md), and [let a host serve stale ones](bugs/flipped-bound.md). Neither case repeats at d55c2e2.
- **`flipped-versions` 853105, with `--layout bound=60`: a relay's highest mark flipped,** and its region refused through a restart of every node. f4f7bb4 [fixed that](bugs/flipped-claim.md). The run at b95be19 met the same symptom after another flip.
- `chaos-mesh` 853013, `islands` 853023, `tangle` 853014, `clocks` 853024 and `planted` 731001 failed on cores with no idle time. Each broke no promise when played once more with fewer clusters beside it, though `planted` then missed a plant.

### The plants that were missed

- **`budget`.** A budget that is 3% lower is not broken by a window that is 96.9% full, so the plant was no breach. The run now goes on until one is over 97%. Two new plants are a few bytes over.
- **`partial`, four plants.** The checker ignored a host whose sweeps of a partition were over 1.5 s apart, as on busy cores. It now counts one that answered for other partitions meanwhile.
  That run left no record, so this cause is inferred. `TestAReaderThatLeavesOutRowsIsCaughtThoughTheSweepsAreSlow` has the case.
- **`durable`,** once, on 731001. It was planted on a row that a delete with no answer had removed, and so was no breach. Another row is now chosen, and all 37 plants are caught in that record.

### The checker `absent`, checked again

`TestAbsentAgreesWithAModelOfEveryShortHistory` holds it to a model of up to four publishes of one rounded row, through a restore and an override. 2,614 records are allowed, and 31,160 are not.
The tightening of 105ecc7 is sound: it added no false alarm, and cut the misses from 640 to 580. It still dated a value from a write with no answer, even if a safe write must have landed before it.
Now it does not, and misses 24, which all have two writes with no answer. Only the model has checked that change.
In 278 allowed records it is too strict, as it was before: the same bytes were sent twice, the first time with no answer.

## The run at 4004cd1

There all 72 scenarios ran once, on seeds 731001 to 731072, and **70 held.** Five ran again on seed 731200, and held.
The 77 runs had 1,922 faults, 26 million rows were acknowledged, and 992 million were checked. None showed lost data, a wrong answer or a broken budget.

- **`replace-all` 731036 broke `partial` (P23):** [a running reader never finds new relays](bugs/reader-never-finds-new-relays.md).
- **`planted` 731001 missed 5 of its 35 false entries.** Its links were too far from full for the one of `budget`. The four of `partial` were probably missed because sweeps were slow on busy cores, so that checker may miss breaches under load.
- `large-layers` and `lopsided` held on these seeds, but failed on others: their bugs were open.
- Not covered: an upgrade from an earlier release, separate machines, large models, and anything longer than a few minutes.

## The run at 294155b

70 runs, on new seeds, played 66 of the 70 older scenarios and two new ones, `take-back` and `resets`. They had 1,758 faults, 20 million rows were acknowledged, and 823 million were checked.
**None broke `published`, `absent`, `durable`, `forward`, `fresh`, `deleted`, `budget` or `fencing`.** 19 runs failed.
For the first half the machine lost up to 60% of its time to others. Waits then ran out for want of CPU, the load was lighter than meant, and links were less full.

| commit | held, with the seed | failed |
|---|---|---|
| 294155b | `override` 412001, `lost-history` 412006, `plain-feeds` 412008, `sublease` 412010, `standstill` 412011, `first-link` 412013, `restore` 412020, `override-stuck` 412021, `override-early` 412022, `two-disks` 412023, `take-back` 412071, `replace-all` 412016, `replace` 412024, `replace-ahead` 412017, `restore-catalog` 412074, `both-relays` 412031, `restore-and-wipe` 412035, `islands` 412032, `crash-loops` 412033, `restore-unseen` 412036, `tables` 412037, `newer-folders` 412040, `override-cut` 412041, `override-relays` 412044, `late-answers` 412047, `snapshots` 412046, `idle` 412050, `names-return` 412051, `upgrade` 412053, `region-returns` 412052, `clocks` 412048, `audits` 412054, `halves` 412028, `full-disks` 412049, `change-relays` 412014, `override-loading` 412042, `storm` 412019, `one-down` 412025 | `override-intact` 412005, `bulk-delete-chaos` 412004, `power` 412003, `planted` 412002, `slow-link` 412007, `restore-catalog` 412009, `tombstones` 412012, `resets` 412072, `change-in-chaos` 412015, `planted` 412073, `call-off` 412018, `restore-salvage` 412038, `restore-aside` 412039, `override-ahead` 412043, `bulk-delete` 412045 |
| 76325f1, with the clients' address under `networks` | `restore-import` 412066, `bad-path` 412026, `restore-relays` 412064, `restore-host` 412063, `begin-again` 412067, `chaos-direct` 412059, `chaos-mesh` 412060, `tangle` 412061, `origin-chaos` 412062, `elections` 412070, `python` 412068, `round-slow-link` 412029, `siblings-cut` 412027 | `thin` 412055, `budgets` 412065, `rolling` 412057, `python-rolling` 412069 |

### What did not hold

- **Deleted rows came back after a restore or an override:** 131 in `restore-aside` and 165 in `override-ahead` (`revived`), and one in `restore-salvage` (`rescued`). That is [a known bug](bugs/lost-delete-is-not-made-again.md), which `freshet redelete` has been added for since.
- **The `Reader` lost a healthy host's rows when its answer expired** (`partial`), in `bulk-delete-chaos`, `power`, `tombstones` and `call-off`. Three times it had [waited until its deadline](bugs/rows-expire-at-the-deadline.md).
  Twice it had time left and did not ask again, which is new. A fix for both came later.
- **`override-intact`, `rescued`, 32 rows: late.** The returning member finished its merge 3 s after the audit had begun to count. Of the three rows that were traced, one then came back and two were written anew.
- **Waits that ran out on the starved machine** (`hang`, `converge`): `slow-link`, `change-in-chaos`, `call-off`, `restore-catalog` 412009 and `resets`. In the first two, status showed origin nodes that ran for 13% of the time, or took 12 s for a publish.
  In the last two the origin did not answer the last sweep within its second. These say nothing either way about what they waited for, and need a quiet machine.
- **`planted` crashed twice,** since so slow a run had no fenced batch to falsify. It now makes one. On the saved record of 412073 it then caught 34 of 35 entries, and missed the budget that is 3% lower, since no window was over 91% full.
- **Not explained, on cores with no idle time:** in `bulk-delete` a region's relays refused for over four minutes and were called sick, with its link mostly idle (`hang`). In `rolling` publishes took 5.5 s and 75 lookups failed (`outage`), while status said that an origin node ran for 42% of the time.
  In `python-rolling` publishes took 5.9 s too. In `budgets` one writer was not acknowledged in 30 s, and in `thin` the origin missed the last sweep. Each may be a bug, and needs a quiet machine.

The checkers `partial` and `absent` and the scenario `restore-catalog` were wrong, and [were replaced](tests-that-were-replaced.md#the-second-check). Runs up to seed 412009 had the old `partial`, whose other alarms in `bulk-delete-chaos`, `power` and `slow-link` fit a refusal between two sweeps.
No failed run was played again on its seed.

### A sublease that is spent twice

The planted bug `owner-spends-what-it-subleased` has two relays spend a third of a link twice, for under a second. No 10-second window showed that. In `take-back` the checker `pace` caught it in 6 of 8 take-backs,
with the link up to 290 ms ahead of its pace, against a limit of 120. Without the bug it was at most 60 ms ahead. Each is one run.

### What was not run

- The scenarios `large-layers`, `lopsided`, `reshard`, `sick`, for want of time. `sick` and `reshard` were stopped before their end.
- Most scenarios on the fixes after 294155b, and any on those after 76325f1.
- Separate machines, large models, and anything longer than a few minutes. A seed does not fix the timing, so one run that holds does not rule out a rare failure.

### Before it

At 294155b another tester played 40 of the 70 scenarios, with seeds 99301 to 99344. 31 held and 9 failed, with no new bug. In `restore-import` 99301 one deleted row came back, and `standstill`, `first-link` and `tombstones` lost rows at a lookup's deadline.
Five were judged false alarms: `override-intact` and `lost-history` (`absent`), `restore-catalog`, `slow-link` and, unproven, `plain-feeds`.

At 756a4b8 and da0fe87, 4 of 25 runs failed: `tangle` 88217 on rows that expired at a lookup's deadline, `override` 88210 on a false alarm of `absent`, and `bulk-delete-chaos` 88203 and probably `power` 88218 on one of `partial`.

At a173961, 7 of the 41 scenarios of that time failed. At 2aa5757 and 5cb9631, 19 of 70 failed, with none of `published`, `forward`, `budget` or `fresh` broken.
The promises that a173961 broke were P1 (bug 18), P4 (24), P10, P20 and P44 (48), P21 (1), P23 (73), P33 (15 to 21), P34 (14, 17, 22 and 24) and P40 (25). P30 failed once, when a node that was still sick was put on trial.

## History

All that follows is from earlier audits, of older code. Their client and checker are not in this repository, and they missed bugs that were found later.

At b12fb1e they found no promise broken, in 27 short scenarios on one machine. The last run on separate machines, with real losses of power, was at e0c28df, and found none either.
All were on small models. See [what they left unproven](#unproven).

### The rebuilt region, on one machine

Two regions had relays that serve, and a plain host in each shard. The links were full, and the bound was 40 s. Nodes were killed, paused, made sick, and started on old, empty and damaged disks,
while relays were added, replaced and removed, the shards were changed, and an older cluster was upgraded. In 38 runs, up to ebdf9a2, 112 million rows were checked and no promise was broken.
The checkers caught all 16 planted breaches.

The audit found three outages, which have been fixed: a relay that lost large packets towards another region, an origin node that could not reach one shard's relays,
and an empty host that knew only of relays that had been replaced. It also saw healthy relays called sick for some seconds, on an overloaded machine.
Its twelve scenarios were repeated at e57e30e. No promise was broken, but a shard that lost both relays at once failed lookups for 24 s, until their replacements had caught up.
It did not cover the loss of unsynced writes, or `auto`.

### Accidents and rounding, on one machine

Each scenario had its own cluster under TLS, in network namespaces: three origin nodes, two regions, links of 1 Mbit/s and a bound of 20 s. Tables were exact, on fixed steps, `auto` and dense.
Besides random crashes, pauses, cuts and old disks, there were wrong files and folders, a cluster made anew, restores from backups, overrides, clock steps,
flipped bits, hostile clients, and an upgrade from the last release.
6.7 million rows were written and 22.4 million answers checked. The fullest window was 98.4% of its budget, and the stalest answer 19.7 s. The checker caught all 12 breaches that were planted in its record.

The auditors did find faults on the way, which are now fixed:

| found | since |
|---|---|
| After a restore or a second override, with a clock that was 25 s off, hosts served lost rows past the bound and then went backward. | Logs are told apart by random ids, and not by their versions. |
| An override did not release a region if a restore had lost earlier overrides. | It begins an era above the region's. |
| A leader with a flipped bit acknowledged unchanged rows under a version that they never had. | It leaves the answer to a retry. |
| Status advised emptying hosts that could hold the last copy. | It no longer does. |
| A flipped bit in a relay's record of its highest version, followed by an election, left its region unfed. | That record is kept twice. |
| An override given a second after a restore missed the groups that had not yet found themselves behind, and returned before it had taken effect. | The command goes on until nothing more turns up. |

The feed protocol is not public, so the auditors forged no feed messages. The repository's own tests do.

### On separate machines

Thirteen virtual machines made a training site, two regions and a client, with 80 ms between sites and 0.5% loss to one region.
Three clusters ran on them side by side, under TLS, and took the same faults. Each had three origin nodes and a spare, and in each region two relays and three hosts.

| cluster | links, kbit/s | settings | ids |
|---|---|---|---|
| direct | 900 and 800, with 1,500 of egress | the defaults: target 10 minutes, bound 15 | 240,000 |
| mesh | 800 and 500, and 600 between regions | the defaults | 240,000 |
| short | 3,000 and 1,800, and 1,800 between regions | target 20 s, bound 30 s, `feeds.memory: 1MiB` | 48,000 |

Eight writers published about 6,500 rows a second to each, in all four formats and as dense layers, with deletes, retries and replaced writers.
That is several times what the first two can carry. Their budgets were raised twentyfold for the last three minutes, so that they could converge.
Every host was asked directly, all the time, and for all its rows whenever it came back. One clock timed everything.

| fault | machines hit, or times |
|---|---|
| power loss, dropping unsynced writes: each origin node, all three at once, relays, hosts, each whole region | 25 |
| an old data folder; an empty one; flipped bits; a full disk | 14; 5; 5; 5 |
| SIGTERM; SIGKILL, once for good | 12; 4 |
| a pause of 5 to 40 s, once of the whole origin | 7 |
| a clock jump of 3 to 100 hours, either way, on every role | 11 |
| a cut, three of them one-way. One region heard nothing for 12 minutes | 8 |
| 8% loss, with reordering and duplicates | 1 |

### Promises

The figures are for the three clusters together. All of these held.

| promise | evidence |
|---|---|
| [Published](../docs/guarantees.md): an acknowledged row is on two disks | 22.9 million rows acknowledged. None of 39.1 million read from the origin was older than an earlier acknowledgement or sighting, even after all three nodes lost power and one its disk. |
| A host serves only published bytes, with their version, and "not found" is true | 62.3 million rows looked up, 1.8 million of them on hosts that were refusing other partitions. |
| A retry changes nothing, and a replaced writer is fenced | 13,792 repeats got their first versions. None of 777 publishes by replaced writers landed. |
| [Never backward](../docs/guarantees.md) | The same lookups, through every restart and disk. |
| [Budget](../docs/guarantees.md): each link, both ways, and egress | The kernel's counters, read every 10 ms and summed over a site. The fullest of 2.1 million windows was 99.0% of its budget. A lowered budget bound from when status showed it: 96.8%. |
| [Fresh](../docs/guarantees.md), whatever wall clocks do | The stalest row served was 889 s behind, of 900; in `short`, 29.5 s of 30. The region that was cut off refused. It came back by itself in `short`, and in the others once their budgets were raised. |
| `/readyz` fails while a host refuses | 104,000 probes, beside 85,000 refusals. |
| Convergence, and deletes stay deleted | At the end, 2.1 million rows on hosts equalled the origin's, and scans equalled lookups. `verify` found nothing to mend. |
| Tombstones expire, and their rows stay gone | In `short` a quarter of the ids were deleted at once, twice. The tombstones went, and then older folders and the region that was cut off came back. 3.6 million lookups of rows deleted over two bounds before said "not found". |
| [An export](../docs/snapshots.md) has each row in a state that it had meanwhile | 546 exports under load, with 16.5 million rows, present or absent. 65 were killed and run again. |
| An import or a rollback leaves just what it should | 1,092 imports and 546 rollbacks. 386 were killed and run again. |
| A dropped table stays dropped, and its name can be used again | 12 drops, beside power losses and cuts, and with older folders put back afterwards. |
| Short of an override, no block is coded against a [wrong base](wrong-bases.md) | No node logged one, here or in the nine runs on one machine that had no override. |
| `explain` gives true versions | 8,441 answers of leaders and relays. |
| [Each role](../docs/security.md) may do only what is listed | 24 calls and paths, each by 7 roles, with no certificate, in plain text and under another authority. |
| `replace` moves a dead node's seats | It took 2 to 4 s, and the new member then carried a quorum. |
| A [rolling restart](../docs/guide.md) keeps rows served | Each host answered for about 8 s after `/readyz` failed, and some host of each shard answered throughout. Acknowledgements never stopped for 2 s. |

**The checks can fail.** Nineteen or twenty kinds of false entry were planted in each record, such as a wrong byte, a lower version, a lost write, a stale row and
a dropped row that returns. Each was caught. The budget check fails against a budget 5% lower.

### Changes to a running cluster

These ran on one machine, for 3 to 8 minutes each, under TLS, with each node in a network namespace and no delay between them.
Links were full, the target was 20 s and the bound 30 s. The client and the checks were the same: 6.4 million rows were acknowledged,
48.3 million looked up, and the fullest window was 98.9% of its budget.

| what was done | result |
|---|---|
| In a mesh a relay was added and another removed, with the region's hosts stopped and the other nodes restarted in a drawn order. | All held, the budget too while the files disagreed. |
| On direct links a table was added node by node. A region was added, removed while it ran, and added again after rows had been deleted. | All held. |
| A relay fell behind, its sibling was paused, killed or cut off, and hosts restarted meanwhile. Two runs had 37 kills, 8 pauses, 6 cuts, and 30 old or empty folders. | All held. |
| Tombstones expired while a region was cut off and other nodes were down. Then old folders came back on every role, and old hosts beside empty relays. | All held. No deleted row returned. |
| A link carried 12% of its budget for two minutes. In another run, connections between sites were reset 16 times, and a region was cut off. | All held. |
| Certificates were renewed, and the [authority replaced](../docs/security.md), between kills. | All held. Every node showed its new certificate with no restart, and refused the old authority's. |
| In that run, 16 kinds of caller claimed to be each of several nodes, on feeds and Raft connections. | Of 592 tries, only the 14 with the right certificate were let in. |
| An [upgrade](../docs/guide.md) from db1ea17, node by node. An origin node and a relay then went back, and forward again. | All held. Acknowledgements never stopped for 2 s. |

### What it cost

Safety was paid for in refusals, as [guarantees.md](../docs/guarantees.md) says. With default settings and full links:

- Hosts that restarted about a minute after one of their relays refused for up to 3 minutes in `direct`. In `mesh` one still refused after 3.5, when its region lost power.
  Others, whose region was cut off before they had caught up, refused for nearly 15.
- A region that lost power, and came back on folders 30 s old, refused for about 6 minutes: in `mesh`, until its budget was raised.

On one machine, with only 10 s between target and bound:

- Adding or removing a relay made the other region refuse too, for up to a minute. Nodes were then restarted within seconds of each other, most by SIGKILL.
- The slow link made both regions refuse, the last until 68 s after it was restored.
- In the run of relay faults on direct links, egress stayed full, and hosts refused some partitions for most of six minutes. The authors traced that to overload: with the same writes and no fault, they saw both regions refuse.

### Earlier rounds

None broke one of the four promises. The auditors changed, and each took over the last one's client and checker. The first two rounds had no TLS, and a bound of 30 s.

| commit | found | since |
|---|---|---|
| 8d834a7 | An origin node cut off from the regions kept leading, and all regions refused. In a mesh, one relay cut from the origin did the same. | The node passes on its groups. |
| ae3c353 | The cut relay still made the other region refuse. `replace` could stop half way, so that run did not converge without help. | The relay's share is lent to its sibling. `replace` completed in every later run. |
| e37035d | Beside the run: `explain` called connected relays silent on a full link of 100 kbit/s. On a thin link, rows that had not yet arrived lost to those that had, whatever their weight, and the test of weights could not fail. | Fixed in f581cc2 and 4426777, and tried again. |
| 594bbf6 | Nothing new. It missed two faults that the authors then found: a mesh that could wedge, and a host that dropped its clients after its clock was set back. | Fixed in 8f956ab and ea9f1d4. |
| ea9f1d4 | Status could say "about 0.0s to go" of a region that was far from ready. Relays in a mesh now and then logged "block does not match the rows held". | Neither was seen on the separate machines at e9d1409. |
| e9d1409 | On one machine, 77 blocks did not match as relays were added and removed. After an override `verify` said that all was well, and two publishes that had been in flight came back under lower versions than their retries had been given. | Two causes of such blocks were removed, and their checksum has 64 bits. An override now gives every row a new version. |
| db1ea17 | On one machine only. A slow link made both regions refuse, and so did an overloaded egress. | Both still do. |
| c376691 | On one machine only: the same eleven runs. After an override, a lost delete could take a host backward. | An override now gives every row a new version. |

Some earlier runs do not count. At e37035d a fault in the auditor's client left `short` without its final sweep. A run at e0ddd89 was stopped half way, to audit a later fix.
An `override` failed to converge because one of the auditor's writers had lost its epoch, so origin.md now says to restart the trainers. Two runs and a rehearsal were void for want of CPU.

### Unproven

- The code since e0c28df under real losses of power, beyond two that the authors gave to a whole cluster just after an import. Those lost nothing.
- Scale: the models were 20 MB at most, with two regions and six hosts. Nothing ran for hours, so starvation was tested only as far as the bound.
- Recovery from the long cut on the original budget, which had only 70 s before it was raised.
- Two disks are inferred from power losses, and not from watching each fsync. No fsync lied, and no clock ran at a wrong rate.
- Lookups are samples, and staleness runs from the acknowledgement to the sending of the lookup. So it is a lower bound. So are the byte windows: by about 0.1%, and more in the seconds after a power loss.
- The Go and Python clients, and so that no call of theirs fails in a rolling restart.
- That no block is coded against a wrong base, short of an override or divergence. The simulation holds to it, but that is no proof. How far such blocks slow a large cluster after an override.
- Mending of rows that differ under good checksums, a certificate that runs out, and what a node with a valid certificate may send once it is let in.
- [Changes to a running cluster](#changes-to-a-running-cluster) with the default settings, or in every order: each ran in one. Changing a site's nodes while no node is connected to all of its senders.
- That the memory limit is kept. `short` ran under a tiny one, but memory was not measured.
- Which rows go first, the target, the alerts, and every figure for speed or cost.
