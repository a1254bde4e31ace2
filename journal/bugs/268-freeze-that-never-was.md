# Hosts refuse for a freeze that never was

**Fixed in part.** A lookup that the network delays still [looks like a jump](late-lookup-looks-like-a-jump.md) until the next mark.

**Found by** a model that read the journal for known faults.

**How it showed.** In the simulation, a relay restarts alone with its wall clock an hour ahead, and its host ages its proofs by that hour.

**Cause.** A new process has no boot clock to compare with, so its wall clock was believed unless another sender contradicted it.

**Fix.** A relay tells its region how far its clock is [ahead of the origin's](../../internal/feeding/freeze/origin_clock.go). If the origin's clock then shows no jump, it contradicts the relay's as a second sender would.
A relay that cannot reach the origin is still believed: all that its hosts can see is then the same as after a real freeze.

**Tests.** `TestARelayThatRestartsAloneWithItsClockAheadIsNotTakenToShowAFreeze` and `TestARestartedRelaysJumpCountsOnlyIfTheOriginsClockShowsOneToo`.
`TestALookupThatTheNetworkDelaysMakesNoJumpOfTheNext` is expected to fail.

**Cost.** Two more fields in a connection's clocks, inside a region.
