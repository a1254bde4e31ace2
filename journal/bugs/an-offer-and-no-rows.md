# A relay that offered partitions and fed nothing took a linked region past its bound

**How it showed.** With a stolen folder, a relay of Asia offered every partition as fresh, answered pings, and sent no row or mark.
Europe left its sound link from the origin for it, and its host refused for 46 of 60 s, to the end of the run.

**Found by** a tester of the ports.

**Cause.** A route believes an offer. The only way off a source that goes on offering was a diversion, and that needs a session which has finished its comparison.
A sender that never accepted, or only accepted, was asked again for ever.

**Fix.** A relay ignores the offer of one that it has asked, and that has fed it no partition at all, for a tenth of the target and at least 6 s.
It then routes as in a cut, and tries again after three targets. It does so only while it hears the origin, and its own frontier is that old.

**Test.** `TestARelayThatOffersAndFeedsNothingIsPassedOver`. The tester's three variants, with real processes, then had no refusal in 60 s.

**Cost.** Each new try holds the partition up for that long again. A sound relay that is that slow to say anything loses the partition for three targets.

**Limits.** The rule is off while the relay cannot see a sibling, since a sender then rightly refuses one of the two.
A comparison that does not end counts too, but a thief that feeds a little [is not caught](a-trickle-from-a-stolen-relay.md). Rows and marks are not signed, so that thief could as well lie to the region.
