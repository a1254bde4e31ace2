# A relay that kept freezing or dropping off took its shard out

**How it showed.** One of two relays was away for 5 s of every 9, on a full link. Its healthy sibling and the plain host refused. With the relay dead, nobody did.

**Found by.** The review that made the list of known bugs.

**Cause.** Silence counted as death, and not as sickness. So each time the relay came back it took its partitions, and each time it went they stood still for over 4 s and lost their bases.
It did not report its pauses either, since each counted for a second at most.

**Fix.** A sender counts a relay's silences. The third within a target is a verdict, if a sibling has stayed throughout, and the verdict stands until the relay has stayed for a back-off.
A long pause that soon follows another now counts for its length.

**Tests.** `TestARelayThatComesAndGoesLosesItsWorkOnceAndGetsItBackOnce`, `TestALinkThatComesAndGoesIsNoSickness`, `TestOnALossyLinkARelayMustComeAndGoMoreOften`,
`TestARelayThatIsPausedForOverHalfOfTheTimeSaysSoHoweverLongEachPauseIs`, and the lab's `relay-keeps-freezing.yaml` and `relay-keeps-dropping-off.yaml`.

**Cost.** Three handovers, where a death costs one. After three silences a relay that is well again waits 2 minutes for its work.

**What failed.** In the simulation, a relay on a slow card saw its one busy connection fall silent again and again, and blamed the healthy relay at the far end. So did an origin node with a lossy card, in the lab.
A sender that has been found sick now finds nobody sick, and forgets the silences that it saw meanwhile.

Making every relay that returns wait was rejected unbuilt. The relay would have to remember its own absences, and cannot tell them from its peers'. The sender can, and can refuse it.

**Runs.** Both scenarios passed twice with the fix, with a stalest row of 725 to 881 s, against 622 s with the relay dead. Without it, `relay-keeps-freezing` failed 97,830 rows.
All those runs had cores that were 87% busy or more, so their figures are void. `relay-keeps-dropping-off` passed once without the fix, at 804 s.
