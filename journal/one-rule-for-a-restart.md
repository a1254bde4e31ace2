# One rule for a restarted copy

## The problem

A relay was restored only once its frontier had passed its start. A plain host had a second way, which took seconds and needed no origin: catch up with every one of its relays, each of them restored.
That assumes that all which was ever served under the host's name came from those very processes. Two tests showed it false:

- [Two processes under one relay's name](bugs/two-relays-under-one-name.md), which is what an orchestrator makes behind a cut.
- [A host that is started in another region](bugs/host-moved-to-another-region.md).

## Options

| option | verdict |
|---|---|
| Fence relays by incarnation, in the catalog | Unsound, so not built. The record cannot cross the cut: the old process and an empty host behind it see nothing new. |
| The same, and the host needs a mark from after its start, so that its catalog is current | Closes the first bug, and still gives up restarts in a cut. It does not close the second: on a full link each region has newer values of some rows than another, with no fault at all. Not built. |
| The same, and the origin records each host's region | A write to the Raft log for each of 2,000 hosts, caused by a receiver, and keyed by a name that a client may never see. Not built. |
| Trust a folder that was stopped cleanly | An old disk was stopped cleanly too. |
| **Every copy waits until its frontier passes its start** | Chosen. It deletes a proof, and does not care what the name was used for. |

With the proof went its floors, in the catalog and in the origin's reports, and the host's sessions with every relay during a start.
The stages of a change of relays stay. They spare the link a second load. An old relay's confirmation is how a restored origin learns of a change that it has lost,
and the wait for the bound is also what keeps a restore drill away from the live relays.

## Making the wait short, without giving up the priorities

A host used to ask its relays to [hurry](hurrying-a-frontier.md) only when it had caught up and then waited 2 s. It now asks as soon as a session is open, so the rows cross while it is filled.

But now every restart hurries, and a hurry gives seven eighths of the link to the oldest rows. During a roll some host is always waiting.
So the relay that imports keeps a token bucket for its plain hosts, counted in time spent hurrying: half a target at once, and a sixteenth of the time in the long run.
Counting requests instead would punish hosts that start seconds apart, which one hurry serves together. Relays are not limited, since a shard has only two.

`TestRollingHostsDoesNotDefeatThePriorities` restarts each host as soon as the last is ready, for five targets of 100 s, on a full link, in simulated time. Hot rows are 1.7 s stale before the roll.

| long-run share of time spent hurrying | a host's mean wait | hot rows' mean staleness |
|---|---|---|
| all | 14 s | 6.2 s |
| 1/8 | 47 s | 3.7 s |
| **1/16** | 56 s | 3.1 s |

We had set the limit at twice the calm figure, and guessed that an eighth would meet it. These means include the first half target, which is hurried in every row.
The test's first workload could not tell the designs apart (1.47 s and 1.51 s): its cold rows were written once, so sending them early cost nothing. The cost of a hurry is the cold rows that change again.

## What it costs

- No host becomes ready while its region is cut off, or its group has no quorum. The same holds for the repair of a flipped bit in a host's memory.
- Where the link has room, a restart still takes about a second: `TestAHostRestartsWithinASecondIfTheLinkHasRoom`.
- On a full link it takes as long as a relay's, and up to a target once the bucket is empty. So a fleet is rolled in a few large steps, and not host by host.

One run each of `freshet-lab run host-restart --size 32MB --regions 2`, measured for 12 minutes, on four cores, in model seconds:

| | before | after |
|---|---|---|
| `ready_after_s` | 20 | 198 |
| `mean_staleness_s` | 28.0 | 27.1 |
| `staleness_rise_s`, in the worst minute | 9.9 | 14.6 |

No lookup failed in either. An earlier run of the new code shared its four cores with `tangle`, which left none idle. It took 648 s and failed lookups, with a mean staleness of 140 s.

`rolling-restart --size 16MB --regions 1 --warm-up 5m` passed, on cores that were 86% busy. Each of its four relays took 7.7 to 8.5 model minutes from its SIGTERM, and each of its two hosts 7.3.
That is 46 of the scenario's 50 minutes, so it now has little slack.

## Tests that were replaced or deleted

| test | why it was wrong | now |
|---|---|---|
| lab `host-restart`: ready within 5 real seconds | It asked for the quick restart. | The limits of `restart-behind-relay`: `ready_after_s` at most 300, and no failed row. It keeps `dropouts`. It measures for 12 minutes, since 5 ended before the limit. |
| `TestAHostIsRestoredByItsRelaysAlone` | It required an answer from an empty host in a cut, which is the first bug. | `TestAHostThatRestartsInACutRefusesUntilTheCutEnds`. Its limit of one second is in `TestAHostRestartsWithinASecondIfTheLinkHasRoom`. |
| `TestOnlyAHostThatLacksARelayHurriesTheFrontier` | It forbade a host with all its relays to hurry. | `TestARestartedHostHurriesItsFrontierPastItsStart`, with the same quarter of a target, and `TestRollingHostsDoesNotDefeatThePriorities`. |
| The end of `TestNewRelaysCostNoLookupAndTakeNoRowsFromTheLink` | It restarted the host in a cut. | The same restart and time limit, without the cut. |
| The end of `TestEveryRelayIsReplacedWhileTheRegionServes` | It wanted a host ready with the origin dead. | The host must be filled by the new relays and refuse, and be ready once the origin is back. |
| `TestAHostThatIsMovedToAnotherRegionDoesNotGoBackwardForANewClient` | It waited for an answer in the cut. | It requires refusals in the cut, and no older version after it. |
| `TestNoClientFollowsAHostIntoAnotherRegion` | The same. | It ends the cut first. The versions are then equal, so it requires that the clients take no answer at all. |
| The scenario `restart_with_both_relays` | It told the quick restart. | It shows the refusal, and then the origin's mark. In five other transcripts only `Hurry` has moved. |
| `TestFollow`, the case "all, until restored" | The argument is gone. | Deleted. |
| Checks of `Floors` in `placement` and `catalog`, and in `TestARemovedRelayTakesNoRowThatFollowsTheNews` | The field is gone. | They check `TookOver`, and the version at the removal. |
| Five mutants of `serving/restore.go` | The file is gone. | Deleted. `new-relays-import-unconfirmed` is now caught by `TestAChangeWaitsAtEachStage`. |
