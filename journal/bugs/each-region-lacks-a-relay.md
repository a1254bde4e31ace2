# After a loss of power, nothing was published while each region lacked a relay

**How it showed.** Each of several regions had a relay that was down, and all origin nodes restarted. No publish was acknowledged until one region had all its relays again.

**Found by.** A tester of rescues.

**Cause.** A group that had restarted whole [waited for all the relays of some region](restored-origin-waited-by-the-clock.md). The relays that answered might be just those that lacked the newest publishes, and it took two to halt a group.

**Fix.** Every relay now hears of every group's newest version under a [seal](stolen-relay-makes-a-witness.md), whatever it holds, and one seal halts a group. So one relay is enough, if it was in touch at the log's end:
its seal must be good, and from the log's last 4 seconds of publishing ([at first 64](one-member-vouches-for-two.md)). A relay that was down by then, or has lost its folder, shows nothing. A whole region still does, as before.

**Tests.** `TestAnOriginPublishesAfterALossOfPowerWhileEachRegionLacksARelay`, `TestOnlyARelayThatWasInTouchAtTheLogsEndBearsItOut`, `TestStatusSaysThatARestartedOriginWaitsForARegion`.

**What failed.** At first an unchecked group sent seals too, and a relay on an empty folder then bore it out with its own word.

**Cost.** None beyond the seals. With no such relay and no whole region the group still waits, and status says `origin_unchecked`.
