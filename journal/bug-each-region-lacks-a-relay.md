# After a loss of power, nothing is published while each region lacks a relay

**Open.** Each of several regions has a relay that is down, and all origin nodes restart. No publish is acknowledged until one region has all its relays again. No row is lost or wrong.

**Found by.** A tester of rescues.

**Cause.** A group that has restarted whole [waits for all the relays of some region](bug-restored-origin-waited-by-the-clock.md).

**Test.** `TestAnOriginPublishesAfterALossOfPowerWhileEachRegionLacksARelay`, which is expected to fail.

**What was done.** Status was silent. It now has the critical warning `origin_unchecked`, which says what to do: `TestStatusSaysThatARestartedOriginWaitsForARegion`.

**Why it is not fixed.** The relays that answer may be just those that lack the newest publishes, and it takes two witnesses to halt a group. A weaker wait would let more restored origins acknowledge publishes and lose them, which is worse. None that is sound has been built.
