# A switch never rests on an old word

## The problem

Four bugs had one cause: something acted on what it had last heard of the releases, with no limit on how long ago that was.

| bug | who | what it went by |
|---|---|---|
| [449](bugs/449-cut-host-and-a-second-completion.md) | a host that was cut off | a first `complete` that came too soon |
| [559](bugs/559-relay-just-cut-off-takes-readers-back.md) | a reader | a relay that was cut off just before the switch |
| [542](bugs/542-put-back-before-it-is-ready.md), [573](bugs/573-put-back-beside-an-import.md) | a region that was put back | the readiness that it had before its removal |

## Hosts

| option | outcome |
|---|---|
| Relays remember every lost host, and hold the switch back until its bound has passed | This was the first fix of 449, and is deleted (`mayServePartOf`, `recalledMayServePartOf`, `Release.Refilled`). It needed a bound, a roster that survives, and a wall clock. A dead host delayed a switch by 15 minutes. |
| A host never answers from a release that is not live, unless the caller shows a revision | Not built. It needs no clock, but breaks every direct caller of a canary, even in a healthy region. |
| A host always demands the rows of the last import | Not built. An arm of an A/B test would refuse its readers after each import, for as long as the rows take to cross. |
| **A lease.** A host that may have missed a switch answers only on a mark under 5 s old, and a switch waits 10 s after a later filling | Chosen. Nobody needs to know which hosts exist. |

A reader sends the revision by which it chose the release. If the host's is as new, it has missed no switch that the reader acts on, and needs no lease. So canaries and readers of the old release go on in a region that is cut off.

**The lease alone is not enough,** which showed only while writing down why it should be. The catalog travels ahead of the rows. So a host that reconnects hears of the switch first, and took the first completion for enough.
So did one that was stale at the switch, and became ready with a frontier from between the two completions. Each switch now records the versions that it waited for, and a host demands those.
Putting them in the release would have made the regions that serve it already refuse after every import.

**Who waits.** Relays could have held "ready" back for 10 s. But a relay can learn of a filling while some group has not logged it, and that group's marks would renew the lease of a host that is told nothing.
So the leader of group 0 starts the wait once all groups have logged it, on its own monotonic clock. A new leader waits again. `promote` sleeps through the wait and does not refuse, so a script that sees "ready" still succeeds.
A release that was filled only once does not wait: a host that has missed its completion refuses it anyway.

**A wrong guess.** Clients open a direct connection with a lookup of no rows, which has no revision. Refusing that would have left the readers of a canary on gRPC in a cut-off region, so such a call needs no lease.

The check takes 34 ns for each table of a live release, and 197 ns for a reader of any other, where it took 73 for both. That is one run on busy cores, with 24 groups.

## Readers

A host can make up a revision, so a relay must be able to overrule it. A relay vouches for 5 s after its last mark. It now overrules only if it was *asked* 10 s or more after the host *answered*.
Counting to the relay's answer would have let a slow answer through. The price is that a lying host misleads a reader for 10 s after its relays return, and not for 2.

## Regions

| option | outcome |
|---|---|
| Always inherit the live release as the pending one, and refuse any other `--when-ready` meanwhile | Two lines, and both tests pass. But the region loses the others' pending switch, and stays behind when they move on. It also refuses a promotion in all regions for the sake of one. |
| A queue of two pending switches | Not built. The first entry goes stale when the others leave that release, and a restore must merge it. |
| **Store nothing.** A region with no live release takes what all the others serve, once it is ready for that, whatever it has pending | Chosen. It replaces the refusal of bug 557. |

## Tests that were replaced

| test | now |
|---|---|
| Five tests in `status` of hosts that hold a switch back (`TestAHostThatIsCutOffBetweenTwoCompletionsHoldsASwitchBack...`, `TestAHostThatHasMissedARollback...`, `TestADeadHostThatHadTheLastFilling...`, `TestARestartedRelayHoldsARefilledRelease...`), and their three mutants | They tested the deleted mechanism. `TestAHostThatIsCutOffBetweenTwoCompletionsServesNoPartAfterTheSwitch` checks the promise on real processes, with no bound and with restarted relays. At `cce6a6c3` the host answered "found [true false]". |
| `TestARegionThatIsPutBackWaitsForNoImportAndNoLoadingRelease`, `TestARegionThatIsPutBackWaitsForNoImportOfTheNextRelease` | They demanded a refusal. They now demand that the region gets the live release and keeps the pending one. |
| `TestAHostsWordOnReleasesStandsOnlyUntilARelayKnows`, `test_a_new_reader_believes_a_ready_host_until_a_relay_knows_the_live_release` | The relay is asked once the 10 s have passed. Asked at once, it was the case of bug 559. |

## The audit's sweeps

The audit's `together` (seed 710710) then broke `readyz` 302 times. Its sweeps read `base` directly while another release was live, and sent no `releases_revision`. Hosts refused as this rule says, and rightly stayed ready for the live release. The sweeps and scans now send a revision, as the manual asks of direct callers. No checker changed, and hosts answer them again wherever they did before this rule.
