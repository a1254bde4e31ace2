# With a narrow way back, a region refuses after faults until the writes stop

**Open.**

**Found by** a model that read the journal for known faults.

**How it showed.** The audit's `lopsided --seed 6602045` hung after ten verdicts on sound relays. It fails only at times.

**Cause.** A relay that reads slowly on purpose loses its excuse once any byte is sent again. Each verdict begins comparisons, which fill the way back. [More](narrow-way-back-again.md).

**What was tried, and what is left.** Only the false verdict was made to repeat, on the judge alone. The seed was not played again. Excusing more would make [sick relays](267-verdicts-of-sickness.md) harder to find.

**Test.** `TestARelayThatReadsSlowlyForItsWayBackIsNotFoundSickForOneResend` is expected to fail.
