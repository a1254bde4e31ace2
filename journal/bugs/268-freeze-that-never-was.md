# Hosts refuse for a freeze that never was

**Open.**

**Found by** a model that read the journal for known faults.

**How it showed.** In the simulation, a relay restarts alone with its wall clock an hour ahead, and its host ages its proofs by that hour.

**Cause.** A new process has no boot clock to compare with, so its wall clock is believed unless another sender contradicts it. A lookup that the network delays [looks like a jump](late-lookup-looks-like-a-jump.md) too.

**What was tried, and what is left.** Nothing was built. Relays would have to pass the origin's clocks on.

**Test.** `TestARelayThatRestartsAloneWithItsClockAheadIsNotTakenToShowAFreeze` is expected to fail.
