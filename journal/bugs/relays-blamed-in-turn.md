# While a region catches up, its relays are found sick in turn

**Fixed,** in three steps. It cost time and no right answer, and was seen only on cores with no idle time.

**How it showed.** After a mass delete behind a cut, a region refused for 215 s with its link idle. Its relays were found sick six times, by turns, 19 to 37 s apart, because their rows did not get to the host.

**Found by** the audit's `bulk-delete`, on busy cores. It was reproduced with one region, four million rows and links of 2 Gbit/s, on two full cores.

**Cause.** The deletes came faster than the region took them in. So the sibling and the host complained of whichever relay imported, and nobody of the idle one.
Each move began the comparisons again, across the link and inside the region, which brought the next complaint. A relay under a verdict could be the witness for the next, so no back-off applied.

**Fix.** From the second such move on, a relay [keeps the work](../../internal/feeding/health/tenure.go) for twice as long as its sibling did. That holds only against a witness that is not ready itself.

**Tests.** `TestRelaysThatAreBlamedInTurnWhileTheirRegionCatchesUpGetLongerEachTime` and `TestARelayThatIsReadyDoesNotWaitForItsSiblingsTenure`.

**Cost.** After two such moves, a relay that is then really cut from its region keeps the work until its time is over, if its sibling is not ready and it is short of CPU.
At first that held whatever its CPU, and a tester showed a total cut that was found after 164 s, where it had taken 1 s: `TestARelayThatIsCutOffAndHasCPUToSpareLosesItsTenure`.
To let no total cut wait would bring the turns back, since late echoes look like one: `TestRelaysThatLookCutOffInTurnForLackOfCPUGetLongerEachTime`.
Another tester read that change, and found nothing. No run of theirs reached a second move.

## A second fix, for relays that stall

`bulk-delete --seed 964056` itself, on two full cores, failed again with `hang`. Its relays were again found sick by turns, mostly on other evidence: their echoes were over 2 s late, while the idle sibling took padding well.

A relay now always tells its senders whether it is ready. If both relays are short of CPU, and [neither](ready-relay-keeps-its-work.md) has been ready since before the symptoms began, a stall or a cut
[must last](../../internal/feeding/health/compare.go) as long as a trial: 10 minutes at the default target. The test is `TestARegionThatCatchesUpOnBusyCoresGetsLongerBeforeAVerdict`.

These are single runs of that seed on two cores. Each of three origin nodes gives its own verdicts, and the refusals include about 30 s of the cut.

| | verdicts | seconds for which the two regions' `Reader`s failed |
|---|---|---|
| before | 25 | 248, 152 |
| tried: the doubling turns for stalls too | 24 | 268, 216 |
| no verdicts at all, as a control | 0 | 97, 85 |
| tried: none on a relay short of CPU while its sibling is not ready, which could keep a real fault for ever | 0 | 94, 81 |
| the fix, without the condition on when the symptoms began | 0 | 102, 93 |
| the fix | 3 | 124, 84 |

Doubling probably failed because each sender counts only its own verdicts, and a relay gets its work back between them.

**Cost.** On busy cores, a relay that really fails while it and its sibling are already not ready keeps the work for 10 minutes, where it was 2 for a stall and less for a cut.
A relay sends a report whenever its readiness changes. At first [each gap in a cut began that wait again](cut-with-gaps-never-judged.md).

Every run above still failed with `hang`, the control too: two cores do not get every relay ready within the audit's 2 minutes. The scenario is meant for four.

## A third fix, so that the turns always end

Relays could still be found sick in turn for ever: if only the one with the work was short of CPU, if one was ready for a moment, or if a stall outlasted the longer wait.
The second fix guessed at the cause of a stall from the relays' reports. The third goes by what the sender has seen: **the stall followed the work.**
If rows stop getting to a relay as soon as it has taken over from a sibling to which they did not get, the next relay [keeps the work](../../internal/feeding/health/tenure.go) for twice as long.

Doubling had been tried, and had failed; see the table. Two things differ now.

- The sibling gets no trial meanwhile. A preferred relay takes its work back as soon as its verdict ends, so its back-off used to cut every turn short.
- The protection ends once the relay has been well, so it needs no condition on readiness or CPU. A later fault is found as quickly as any.
  At first it was not: the padding sent to the idle sibling during the stall had backed off. None is sent now while no verdict could follow.

Also considered: no verdict on a relay whose comparison advances. A relay behind a card that trickles would then keep the work for as long as its comparison crawled.

**Tests.** `TestRelaysThatStallInTurnOnAComparisonGetLongerEachTime`, and `TestAStalledRelayKeepsTheWorkUntilItIsDoneAndNoLonger`, in which the work ends within four times its own length.
This step was not measured with `bulk-delete`.

**Cost.** The turns end, but the first few are still wasted. After two moves for stalls, a relay that really fails before it has once been well keeps the work for twice the last turn, unless it falls silent.
