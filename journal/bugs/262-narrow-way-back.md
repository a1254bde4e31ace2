# With a narrow way back, a region refuses after faults until the writes stop

**Fixed in part.** The false verdict that was made to repeat is gone. The seed fails only at times, and has not been played often enough to show that it was the only cause.

**Found by** a model that read the journal for known faults.

**How it showed.** The audit's `lopsided --seed 6602045` hung after ten verdicts on sound relays.

**Cause.** A relay that reads slowly on purpose lost its excuse once any byte was sent again. But acknowledgements that wait for the way back make the kernel send bytes again.
Each verdict begins comparisons, which fill the way back. [More](narrow-way-back-again.md).

**Fix.** A resend ends the excuse only once echoes have stopped altogether, as on a path that loses every large packet. Heavy loss still counts by itself.
The seed then held in one run. Both regions still refused for about 90 s of its 137, among 45 faults.

[Bug 500](500-sibling-fills-half-its-link.md) is not its cause: on 100 kbit/s a relay's floor is its whole share, so it has no lease to lose. Four more runs held, all on busy cores.
Every node was ready 21 s (with a draft of that fix) and 16 s after the faults on this seed, 34 s on 3419021, and 50 s on `jumbled-lopsided` 4402006.

**Tests.** `TestARelayThatReadsSlowlyForItsWayBackIsNotFoundSickForOneResend` and `TestAFullWayBackExcusesLateEchoesThatKeepComingThoughBytesAreSentAgain`.

**Cost.** A relay that loses under 15% of its packets is [not found sick](267-verdicts-of-sickness.md) while its way back is full.
