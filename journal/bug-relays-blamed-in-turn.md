# While a region caught up, its relays were found sick in turn

**How it showed.** After a mass delete behind a cut, a region refused for 215 s with its link idle. Its relays were found sick six times, by turns, 19 to 37 s apart, because their rows did not get to the host.

**Found by** the audit's `bulk-delete`, on busy cores. It was reproduced with one region, four million rows and links of 2 Gbit/s, on two full cores.

**Cause.** The deletes came faster than the region took them in. So the sibling and the host complained of whichever relay imported, and nobody of the idle one.
Each move began the comparisons again, across the link and inside the region, which brought the next complaint. A relay under a verdict could be the witness for the next, so no back-off applied.

**Fix.** From the second such move on, a relay [keeps the work](../internal/feeding/health/tenure.go) for twice as long as its sibling did. That holds only against a witness that is not ready itself.

**Tests.** `TestRelaysThatAreBlamedInTurnWhileTheirRegionCatchesUpGetLongerEachTime` and `TestARelayThatIsReadyDoesNotWaitForItsSiblingsTenure`.

**Cost.** After two such moves, a relay that is then really cut from its region keeps the work until its time is over, if its sibling is not ready.

**What it does not mend.** The same run with the fix had no such turns, and no second move for the fix to act on, but took as long: the cores were full.
With all nodes on one core the scenario cannot pass. So the fix bounds how often work is begun again, and does not make a region that lacks CPU any faster.
