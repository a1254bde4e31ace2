# While a region catches up, its relays are found sick in turn

**Open.** It is mended in part. It costs time and no right answer, and has been seen only on cores with no idle time.

**How it showed.** After a mass delete behind a cut, a region refused for 215 s with its link idle. Its relays were found sick six times, by turns, 19 to 37 s apart, because their rows did not get to the host.

**Found by** the audit's `bulk-delete`, on busy cores. It was reproduced with one region, four million rows and links of 2 Gbit/s, on two full cores.

**Cause.** The deletes came faster than the region took them in. So the sibling and the host complained of whichever relay imported, and nobody of the idle one.
Each move began the comparisons again, across the link and inside the region, which brought the next complaint. A relay under a verdict could be the witness for the next, so no back-off applied.

**Fix.** From the second such move on, a relay [keeps the work](../internal/feeding/health/tenure.go) for twice as long as its sibling did. That holds only against a witness that is not ready itself.

**Tests.** `TestRelaysThatAreBlamedInTurnWhileTheirRegionCatchesUpGetLongerEachTime` and `TestARelayThatIsReadyDoesNotWaitForItsSiblingsTenure`.

**Cost.** After two such moves, a relay that is then really cut from its region keeps the work until its time is over, if its sibling is not ready and it is short of CPU.
At first that held whatever its CPU, and a tester showed a total cut that was found after 164 s, where it had taken 1 s: `TestARelayThatIsCutOffAndHasCPUToSpareLosesItsTenure`.
To let no total cut wait would bring the turns back, since late echoes look like one: `TestRelaysThatLookCutOffInTurnForLackOfCPUGetLongerEachTime`.

## What is left

The same run with the fix had no second move for it to act on, but took as long: the cores were full.
`bulk-delete --seed 964056` itself, on two full cores, failed again with `hang`. Its relays were again found sick by turns, mostly on other evidence: their echoes were over 2 s late, while the idle sibling took padding well.
`TestRelaysThatStallInTurnOnAComparisonGetLongerEachTime` shows that, and is expected to fail.

The same rule should cover it, but was not extended. A relay tells its sender that it is ready only beside a complaint, so the judge cannot tell a region that already refuses from one whose relays really fall sick by turns.
To try next: have a relay report that it is not ready, and send fewer digests ahead where echoes are late.
